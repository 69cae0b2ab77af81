-- For reports only: the payments whose blocks a generation has withdrawn. They have left `payments`.
CREATE TABLE lost_payments (
    network INTEGER NOT NULL,
    tag BLOB NOT NULL,
    reference TEXT,
    id BLOB NOT NULL,
    height INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    -- The withdrawn receipt, if the file stored it. It may be the last copy of the transfer.
    receipt BLOB
) STRICT;
