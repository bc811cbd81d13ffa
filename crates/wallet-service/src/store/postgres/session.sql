-- A session without a value of its own follows each reload of the server's configuration.

-- A commit is confirmed only once it is durable, on the synchronous standbys too.
SELECT set_config(
    'synchronous_commit',
    CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END,
    false
);
SET client_min_messages = warning;
SET default_transaction_isolation = 'read committed';

-- Every read is an index lookup, also in a table that was empty when its statement was planned.
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SET jit = off;
SET plan_cache_mode = force_generic_plan;

-- A wait for a lock ends before the client's timeout. A statement that makes progress completes.
SET lock_timeout = '8s';
SET statement_timeout = 0;

-- The server ends the session of a lost host after 30 s.
SET tcp_keepalives_idle = 15;
SET tcp_keepalives_interval = 5;
SET tcp_keepalives_count = 3;
SET tcp_user_timeout = 30000;

-- Names the tables' history. A promotion, a point-in-time recovery and the import of a dump each change it.
DO $$ BEGIN
    PERFORM set_config('quorumpay.history', concat_ws(
        '-',
        to_regclass('quorumpay.identity')::oid,
        (pg_control_system()).system_identifier,
        left(pg_walfile_name(pg_current_wal_lsn()), 8)
    ), false);
EXCEPTION WHEN feature_not_supported OR object_not_in_prerequisite_state OR insufficient_privilege THEN
    -- The server discloses no timeline.
    PERFORM set_config('quorumpay.history', concat(to_regclass('quorumpay.identity')::oid), false);
END $$;
