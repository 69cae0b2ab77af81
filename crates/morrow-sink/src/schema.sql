CREATE TABLE sink_cursor (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    format_version integer NOT NULL,
    network_id bytea NOT NULL,
    height bigint NOT NULL DEFAULT 0,
    -- The digest and the time of that block. Both are NULL after a withdrawal.
    digest bytea,
    ordered_at timestamptz,
    next_sequence bigint NOT NULL DEFAULT 1,
    -- The trust table's later rows as JSON, and the latest verified epoch.
    trust text NOT NULL DEFAULT '[]',
    epoch bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    sequence bigint PRIMARY KEY,
    height bigint NOT NULL,
    ordered_at timestamptz NOT NULL,
    expires_at timestamptz,
    id uuid NOT NULL,
    sender bytea NOT NULL,
    receiver bytea NOT NULL,
    amount numeric(20) NOT NULL,
    currency text NOT NULL,
    memo bytea NOT NULL,
    end_to_end_id text,
    sender_token bytea,
    receiver_token bytea
);

-- Rows arrive in the order of both columns, so this index costs almost nothing.
CREATE INDEX ON transfers USING brin (height, CAST(ordered_at AT TIME ZONE 'UTC' AS date)) WITH (autosummarize);

CREATE TABLE withdrawn_transfers (
    withdrawn_by bytea NOT NULL,
    LIKE transfers,
    PRIMARY KEY (withdrawn_by, sequence)
);

CREATE INDEX ON withdrawn_transfers (id);

CREATE VIEW daily_totals AS
SELECT CAST(ordered_at AT TIME ZONE 'UTC' AS date) AS day, sender, receiver, currency,
    count(*) AS transfer_count, sum(amount) AS amount
FROM transfers
GROUP BY 1, 2, 3, 4;
