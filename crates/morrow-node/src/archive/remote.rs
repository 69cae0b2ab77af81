//! S3-compatible storage or a directory, through the `object_store` library.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientConfigKey, Error, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::{Builder, Runtime};
use url::Url;

use super::ArchiveUrl;
use super::mount_guard::MountGuard;
use crate::threads::ThreadClass;

/// A read has at most 8 MiB.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Ten years have 77,000 directories, which take 77 requests.
const LISTING_TIMEOUT: Duration = Duration::from_secs(60);
/// A write gets [`READ_TIMEOUT`], and the time for its bytes at this rate.
const MIN_WRITE_BYTES_PER_SECOND: u64 = 1 << 20;
/// The limit on idle connections, and on the threads that a hung file system can block.
const MAX_POOL_SIZE: usize = 16;

/// A blocking client. No call may come from an asynchronous task.
pub struct RemoteStore {
    client: Box<dyn ObjectStore>,
    prefix: Path,
    directory: Option<PathBuf>,
    mount_guard: Option<MountGuard>,
    runtime: &'static Runtime,
}

fn get_endpoint() -> Option<String> {
    let builder = AmazonS3Builder::from_env();
    [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| builder.get_config_value(key))
}

fn create_s3_client(url: &Url) -> Result<AmazonS3> {
    let to_key = AmazonS3ConfigKey::Client;
    let mut builder = (AmazonS3Builder::from_env().with_url(url.as_str()))
        .with_retry(RetryConfig {
            max_retries: 2,
            ..RetryConfig::default()
        })
        // Each call has a shorter timeout of its own.
        .with_config(to_key(ClientConfigKey::Timeout), "1h")
        .with_config(
            to_key(ClientConfigKey::PoolMaxIdlePerHost),
            MAX_POOL_SIZE.to_string(),
        );
    if let Some(endpoint) = get_endpoint() {
        let endpoint = Url::parse(&endpoint).context("AWS_ENDPOINT_URL is not a URL")?;
        let host = endpoint.host_str().unwrap_or("").trim_matches(['[', ']']);
        if host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback()) {
            builder = builder.with_allow_http(true);
        }
        let allows_http = builder.get_config_value(&to_key(ClientConfigKey::AllowHttp));
        ensure!(
            endpoint.scheme() == "https" || allows_http.as_deref() != Some("false"),
            "AWS_ENDPOINT_URL is neither https nor loopback; set AWS_ALLOW_HTTP=true to send transfers unencrypted"
        );
    }
    Ok(builder.build()?)
}

impl RemoteStore {
    /// S3 takes its endpoint, region and credentials from the `AWS_*` variables. It sends no request.
    pub fn new(url: &ArchiveUrl) -> Result<Self> {
        let directory = url.to_directory();
        let client: Box<dyn ObjectStore> = match directory {
            Some(_) => Box::new(LocalFileSystem::new().with_fsync(true)),
            None => Box::new(
                create_s3_client(&url.0)
                    .with_context(|| format!("cannot use the archive {url}"))?,
            ),
        };
        let runtime = (Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_POOL_SIZE))
        .thread_name("archive-io")
        .on_thread_start(|| ThreadClass::Background.apply())
        .enable_all()
        .build()?;
        Ok(Self {
            client,
            prefix: Path::from_url_path(url.0.path())?,
            directory,
            mount_guard: None,
            runtime: Box::leak(Box::new(runtime)),
        })
    }

    /// Makes each write depend on `guard`.
    pub(super) fn with_mount_guard(mut self, guard: Option<MountGuard>) -> Self {
        self.mount_guard = guard;
        self
    }

    fn get_path(&self, name: &str) -> Path {
        (self.prefix.parts().chain(name.split('/').map(Into::into))).collect()
    }

    fn run_request<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = Result<T, Error>>,
    ) -> io::Result<T> {
        let run = async {
            // The library would create the directory of an unmounted volume on another disk.
            if let Some(directory) = self.directory.clone() {
                let check = move || {
                    (directory.metadata()).map_err(|error| {
                        io::Error::other(format!("{}: {error}", directory.display()))
                    })
                };
                tokio::task::spawn_blocking(check).await??;
            }
            Ok(request.await?)
        };
        (self.runtime).block_on(async { tokio::time::timeout(timeout, run).await? })
    }
}

impl morrow_archive::ObjectStore for RemoteStore {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let path = self.get_path(name);
        self.run_request(READ_TIMEOUT, async {
            match self.client.get_range(&path, range.clone()).await {
                Err(Error::NotFound { .. }) => Ok(Bytes::new()),
                // A range beyond the end has no error type of its own.
                Err(_)
                    if (self.client.head(&path).await).is_ok_and(|it| it.size <= range.start) =>
                {
                    Ok(Bytes::new())
                }
                result => result,
            }
        })
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let timeout =
            READ_TIMEOUT + Duration::from_secs(bytes.len() as u64 / MIN_WRITE_BYTES_PER_SECOND);
        if let Some(guard) = self.mount_guard.clone() {
            let check = self.runtime.spawn_blocking(move || guard.check_directory());
            self.run_request(READ_TIMEOUT, async { Ok(check.await) })???;
        }
        (self.run_request(timeout, self.client.put(&self.get_path(name), bytes.into()))).map(drop)
    }

    fn list_directory(&self, directory: &str) -> io::Result<BTreeMap<String, u64>> {
        let path = self.get_path(directory);
        let listing = self.run_request(
            LISTING_TIMEOUT,
            self.client.list_with_delimiter(Some(&path)),
        )?;
        let directories = listing.common_prefixes.into_iter().map(|path| (path, 0));
        let children =
            directories.chain(listing.objects.into_iter().map(|it| (it.location, it.size)));
        Ok(children
            .filter_map(|(path, size)| Some((path.filename()?.to_owned(), size)))
            .collect())
    }
}
