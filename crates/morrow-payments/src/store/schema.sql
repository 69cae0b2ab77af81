-- One row. `summary` holds the cursors and the manifest, from which every page is found.
CREATE TABLE IF NOT EXISTS account (
    summary BLOB NOT NULL,
    checksum INTEGER NOT NULL,
    -- Set when a read finds damage, so that every later command refuses the file too.
    is_damaged INTEGER NOT NULL DEFAULT 0
) STRICT;

-- A page never changes, and ends with its checksum. That of payments has the id of its first row.
CREATE TABLE IF NOT EXISTS row_pages (id INTEGER PRIMARY KEY, page BLOB NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS index_pages (id INTEGER PRIMARY KEY, page BLOB NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS attempt_pages (id INTEGER PRIMARY KEY, page BLOB NOT NULL) STRICT;

CREATE TABLE IF NOT EXISTS receipt_groups (
    -- Null once a generation has withdrawn the block. The group may be the last copy of its transfers.
    network INTEGER,
    height INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    last_sequence INTEGER NOT NULL,
    timestamp_ms INTEGER NOT NULL,
    receipt_count INTEGER NOT NULL,
    page BLOB NOT NULL
) STRICT;
CREATE INDEX IF NOT EXISTS receipt_sequences ON receipt_groups (network, height, last_sequence, first_sequence);

-- The receipts that formats 3 to 5 have stored.
CREATE TABLE IF NOT EXISTS receipts (
    network INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    receipt BLOB NOT NULL,
    -- Null for a receipt from format 3, which is verified before its first use.
    checksum INTEGER,
    UNIQUE (network, sequence)
) STRICT;

-- The payments whose blocks a generation has withdrawn.
CREATE TABLE IF NOT EXISTS lost_payments (
    network INTEGER NOT NULL,
    tag BLOB NOT NULL,
    reference TEXT,
    id BLOB NOT NULL,
    height INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    account TEXT,
    -- The withdrawn row of `receipts`, if any.
    receipt BLOB
) STRICT;
CREATE INDEX IF NOT EXISTS lost_payment_tags ON lost_payments (network, tag);

-- The transfer of each lost payment without a reference, whose signature tells its spelling.
CREATE TABLE IF NOT EXISTS lost_transfers (
    network INTEGER NOT NULL,
    id BLOB NOT NULL,
    sequence INTEGER NOT NULL,
    transfer BLOB NOT NULL,
    PRIMARY KEY (network, id, sequence)
) STRICT;

-- The attempts that had no stored result when a generation withdrew blocks.
CREATE TABLE IF NOT EXISTS lost_attempts (
    network INTEGER NOT NULL,
    tag BLOB NOT NULL,
    reference TEXT,
    id BLOB NOT NULL,
    account TEXT
) STRICT;
CREATE INDEX IF NOT EXISTS lost_attempt_tags ON lost_attempts (network, tag);
