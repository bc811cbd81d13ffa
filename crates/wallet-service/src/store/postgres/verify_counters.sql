-- Instance $1 compares its counters $2 with their confirmed values $3. It increments the first, so this statement
-- returns only once a synchronous standby has all that it has read. It rarely writes another, and so waits for no commit.
WITH session AS (
    SELECT current_setting('quorumpay.history') AS history,
        current_setting('synchronous_standby_names') <> '' AS is_replicated
), own AS (
    SELECT confirmed.*, stored.history, coalesce(stored.value, 0) AS stored_value,
        (instance, stored.history, stored.is_replicated)
            IS DISTINCT FROM ($1::bigint, session.history, session.is_replicated) AS is_changed
    FROM session, unnest($2::bigint[], $3::bigint[]) WITH ORDINALITY AS confirmed (id, value, position)
    LEFT JOIN quorumpay.counters AS stored USING (id)
), intact AS (
    SELECT * FROM own WHERE NOT EXISTS (SELECT FROM own WHERE stored_value < value)
), verified AS (
    INSERT INTO quorumpay.counters AS stored
    SELECT id, (position = 1)::integer, $1, session.* FROM intact, session WHERE is_changed OR position = 1
    ON CONFLICT (id) DO UPDATE SET (value, instance, history, is_replicated) =
        (stored.value + excluded.value, excluded.instance, excluded.history, excluded.is_replicated)
    RETURNING id, value
), cleared AS (
    UPDATE quorumpay.counters SET history = NULL WHERE id IN (
        SELECT id FROM quorumpay.counters AS other, session WHERE id <> ALL ($2) AND EXISTS (SELECT FROM intact) AND CASE
            -- Its instance has departed. A history that has this update also has its commits.
            WHEN other.history = session.history
            THEN instance = $1 OR instance NOT IN (SELECT id FROM quorumpay.instances WHERE expires_at > now())
            -- The new history has this instance's last renewal, so it is a failover, and no older backup.
            ELSE other.is_replicated AND other.history IN (SELECT history FROM intact)
        END FOR UPDATE OF other SKIP LOCKED
    ) RETURNING id
)
SELECT id, is_accepted,
    ARRAY(
        SELECT CASE position WHEN 1 THEN coalesce(verified.value, stored_value) ELSE stored_value END
        FROM own LEFT JOIN verified USING (id) ORDER BY position
    ),
    EXISTS (SELECT FROM quorumpay.unverified_counters WHERE id <> ALL ($2) AND id NOT IN (SELECT id FROM cleared))
FROM quorumpay.last_rollback
