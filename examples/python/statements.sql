-- The tables of statements.py.

CREATE TABLE feed_cursor (log_id text NOT NULL, position bigint NOT NULL);  -- One row.

CREATE TABLE entries (
    position bigint PRIMARY KEY,
    time timestamptz NOT NULL,
    command bytea[] NOT NULL,
    status text NOT NULL);

-- Entries that were acknowledged, and that a later log lacks. This may be their last copy.
CREATE TABLE lost_entries (log_id text NOT NULL, LIKE entries);

-- One row for each change of a balance.
CREATE TABLE postings (
    position bigint REFERENCES entries ON DELETE CASCADE,
    posting_index integer,
    time timestamptz NOT NULL,
    account bytea NOT NULL,
    amount bigint NOT NULL,
    PRIMARY KEY (position, posting_index));
CREATE INDEX ON postings (account, time) INCLUDE (amount);

-- One row for each amount that a hold has had, so that a rewind can return to an earlier one.
CREATE TABLE hold_versions (
    start_position bigint NOT NULL REFERENCES entries ON DELETE CASCADE,
    end_position bigint REFERENCES entries ON DELETE SET NULL,
    hold_id bytea NOT NULL,
    account bytea NOT NULL,
    amount bigint NOT NULL,
    open_position bigint NOT NULL);
CREATE INDEX ON hold_versions (start_position);
CREATE INDEX ON hold_versions (end_position) WHERE end_position IS NOT NULL;
CREATE INDEX ON hold_versions (hold_id) WHERE end_position IS NULL;

CREATE VIEW open_holds AS
    SELECT hold_id, account, amount, position, time
    FROM hold_versions JOIN entries ON position = open_position WHERE end_position IS NULL;
