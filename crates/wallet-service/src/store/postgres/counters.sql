-- Each writer of an instance counts its commits in one row, and keeps a copy outside the database.
CREATE TABLE IF NOT EXISTS quorumpay.counters (
    id bigint PRIMARY KEY,
    value bigint NOT NULL,
    instance bigint,
    -- The history in which `instance` is committing without a synchronous standby.
    history text
) WITH (fillfactor = 10);

-- One row. `id` is the time of the detection, in microseconds since the Unix epoch.
CREATE TABLE IF NOT EXISTS quorumpay.last_rollback (
    id bigint NOT NULL,
    is_accepted boolean NOT NULL
);
INSERT INTO quorumpay.last_rollback SELECT 0, true WHERE NOT EXISTS (SELECT FROM quorumpay.last_rollback);

-- Returns the session's history, unless a failover keeps every commit.
CREATE OR REPLACE FUNCTION quorumpay.get_risky_history() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE current_setting('synchronous_standby_names') WHEN '' THEN current_setting('quorumpay.history') END
$$;

-- The counters that were in use when the history changed, and that no instance has compared with its copy since.
CREATE OR REPLACE VIEW quorumpay.unverified_counters AS
    SELECT id FROM quorumpay.counters WHERE history <> current_setting('quorumpay.history', true);
