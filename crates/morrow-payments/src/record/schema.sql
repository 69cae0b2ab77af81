CREATE TABLE account (
    sender BLOB NOT NULL,
    -- No id was derived from the key before this wall-clock time.
    created_ms INTEGER NOT NULL,
    -- Set while a process has the file open, and so also after a crash and in a live copy.
    is_open INTEGER NOT NULL
) STRICT;

CREATE TABLE networks (
    number INTEGER PRIMARY KEY,
    id BLOB NOT NULL UNIQUE,
    -- `payments` has every reference that a block with an earlier timestamp paid.
    read_ms INTEGER,
    -- The first block at or after read_ms, if it is known.
    next_height INTEGER,
    -- Shares a page with read_ms, so that a file that mixes pages of two versions is detected.
    paid_count INTEGER NOT NULL DEFAULT 0
) STRICT;

-- Rows are in the order of insertion, so that only the index of tags is written at random.
CREATE TABLE payments (
    tag BLOB NOT NULL UNIQUE,
    -- Null for a payment that is known only from the log.
    reference TEXT,
    similarity_key TEXT,
    network INTEGER NOT NULL,
    -- The id that was ordered, or else the latest one that may have been sent.
    id BLOB NOT NULL,
    digest BLOB NOT NULL,
    -- Null for a migrated payment.
    fingerprint INTEGER,
    -- Set if read_ms says nothing about the id: it is migrated, or its blocks were skipped.
    needs_proof INTEGER NOT NULL,
    height INTEGER,
    sequence INTEGER
) STRICT;
CREATE INDEX similar_payments ON payments (similarity_key) WHERE similarity_key IS NOT NULL;
CREATE INDEX unproven_payments ON payments (id) WHERE needs_proof;

CREATE TABLE receipts (
    network INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    receipt BLOB NOT NULL,
    UNIQUE (network, sequence)
) STRICT;

-- Migrated `.pending` files: single payments without a reference, whose result was not reported.
CREATE TABLE interrupted_payments (digest BLOB PRIMARY KEY, id BLOB NOT NULL) STRICT;
