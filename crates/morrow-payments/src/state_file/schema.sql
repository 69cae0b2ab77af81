-- One row. `summary` holds the cursors, and the checksum of the root of `index_nodes`.
CREATE TABLE account (
    summary BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    -- Set when a read finds damage, so that every later command refuses the file too.
    is_damaged INTEGER NOT NULL DEFAULT 0
) STRICT;

-- For reports only. No decision depends on it, so it has no checksum.
CREATE TABLE networks (
    number INTEGER PRIMARY KEY,
    id BLOB NOT NULL,
    paid_count INTEGER NOT NULL DEFAULT 0
) STRICT;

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
    -- The keys by which a rewritten reference finds this one, one on each line.
    similarity_key TEXT,
    network INTEGER NOT NULL,
    -- The id that was ordered, or else the latest one that may have been sent.
    id BLOB NOT NULL,
    digest BLOB NOT NULL,
    -- Null for a payment from format 1 or 2, until the log supplies it.
    fingerprint INTEGER,
    -- Set if the cursor says nothing about the attempt, because its blocks were skipped.
    needs_proof INTEGER NOT NULL,
    height INTEGER,
    sequence INTEGER,
    checksum INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE index_nodes (id INTEGER PRIMARY KEY, node BLOB NOT NULL) STRICT;

CREATE TABLE receipts (
    network INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    receipt BLOB NOT NULL,
    -- Null for a receipt from format 3, which is verified before its first use.
    checksum INTEGER,
    UNIQUE (network, sequence)
) STRICT;
