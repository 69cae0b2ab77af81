# Two spellings of an endpoint made one bucket count as two copies

**Found by** a model that tested wipes and moves of release 0.5.0 on real processes.

**Symptom.** A trailing slash in one peer's `AWS_ENDPOINT_URL` made `/safez` succeed.

**Cause.** The store's id hashed that text.

**Fix.** It hashes only the bucket's name, which is the id that release 0.5.0 gives the default endpoint.

**Cost.** Buckets of one name at different providers count once. With an explicit endpoint, a bucket counts twice while its users run both releases.

**Test.** Node `store_id_of_a_bucket_depends_only_on_its_name`.
