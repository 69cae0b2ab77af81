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

CREATE TABLE index_nodes (id INTEGER PRIMARY KEY, node BLOB NOT NULL) STRICT;

CREATE TABLE receipts (
    network INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    receipt BLOB NOT NULL,
    -- Null for a receipt from format 3, which is verified before its first use.
    checksum INTEGER,
    UNIQUE (network, sequence)
) STRICT;
