-- An instance counts its renewals, its confirmations of reads and each writer's commits in a row each, and keeps copies outside the database.
CREATE TABLE IF NOT EXISTS quorumpay.counters (
    id bigint PRIMARY KEY,
    value bigint NOT NULL,
    instance bigint,
    -- The history in which `instance` uses it. It is null once another instance has seen that one depart.
    history text,
    -- Whether a failover keeps its last value: the server has a synchronous standby, or `instance` has stopped.
    is_replicated boolean
) WITH (fillfactor = 10);

-- One row. `id` is the time of the detection, in microseconds since the Unix epoch.
CREATE TABLE IF NOT EXISTS quorumpay.last_rollback (
    id bigint NOT NULL,
    is_accepted boolean NOT NULL
);
INSERT INTO quorumpay.last_rollback SELECT 0, true WHERE NOT EXISTS (SELECT FROM quorumpay.last_rollback);

-- The counters that were in use when the history changed, and that no instance has compared with its copy since.
CREATE OR REPLACE VIEW quorumpay.unverified_counters AS
    SELECT id FROM quorumpay.counters WHERE history <> current_setting('quorumpay.history', true);
