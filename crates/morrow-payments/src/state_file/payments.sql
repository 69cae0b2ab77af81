-- A row changes only once, when its attempt is paid. Any other change replaces it with a new row.
CREATE TABLE payments (
    row_id INTEGER PRIMARY KEY,
    tag BLOB NOT NULL,
    -- Null for a payment that is known only from the log.
    reference TEXT,
    -- Set if the transfer's signature commits to this spelling of the reference.
    is_exact INTEGER NOT NULL DEFAULT 0,
    -- The ordered transfer while the reference is null, so that a spelling can be tested.
    transfer BLOB,
    network INTEGER NOT NULL,
    -- The id that was ordered, or else the latest one that may have been sent.
    id BLOB NOT NULL,
    digest BLOB NOT NULL,
    -- Null for a payment from format 1 or 2, until the log supplies it.
    fingerprint INTEGER,
    -- A checksum of each field, to name those of a conflict. Null in a row from format 5 or earlier.
    field_digests BLOB,
    -- Set if the cursor says nothing about the attempt, because its blocks were skipped.
    needs_proof INTEGER NOT NULL,
    height INTEGER,
    sequence INTEGER,
    -- The time of the payment's block. Null in a row from format 5 or earlier.
    timestamp_ms INTEGER,
    checksum INTEGER NOT NULL DEFAULT 0
) STRICT;
