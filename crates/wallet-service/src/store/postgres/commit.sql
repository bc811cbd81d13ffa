-- One statement, so that a paused instance holds no lock. The lock on a lease makes its next owner wait
-- for this commit, and so find the accounts that it activates. Every write is an upsert, whose plan does
-- not depend on statistics, and `IS TRUE` makes each membership test a hash lookup.
WITH counted AS (
    -- Nothing is committed after a rollback that the workers do not know, or while one cannot be excluded.
    UPDATE quorumpay.counters SET (value, instance, history, is_replicated) = (
        value + 1, $8, current_setting('quorumpay.history'), current_setting('synchronous_standby_names') <> ''
    )
    WHERE id = $31 AND value >= $32
        AND (SELECT id FROM quorumpay.last_rollback) = $33
        AND NOT EXISTS (SELECT FROM quorumpay.unverified_counters)
    RETURNING value
), leased AS MATERIALIZED (
    SELECT partition FROM quorumpay.leases
    WHERE partition = ANY ($3) AND owner = $8 AND EXISTS (SELECT FROM counted) FOR SHARE
), committed AS (
    INSERT INTO quorumpay.accounts AS stored
    SELECT * FROM unnest(
        $1::text[], $2::text[], $3::smallint[], $4::bigint[], $5::bigint[], $6::boolean[], $7::bytea[]
    ) AS new (name, address, partition, version, next_sequence, is_active, state)
    WHERE (partition IN (SELECT partition FROM leased)) IS TRUE
        AND (SELECT true FROM quorumpay.accounts WHERE name = new.name)
    ON CONFLICT (name) DO UPDATE
    SET (version, next_sequence, is_active, state) =
        (excluded.version, excluded.next_sequence, excluded.is_active, excluded.state)
    WHERE stored.version + 1 = excluded.version
    RETURNING name
), written_votes AS (
    INSERT INTO quorumpay.votes SELECT * FROM unnest($9::bytea[], $10::bytea[]) ON CONFLICT DO NOTHING
), written_entries AS (
    INSERT INTO quorumpay.entries
    SELECT * FROM unnest($11::text[], $12::bytea[], $13::bytea[], $14::bytea[])
        AS new (account, key, value, votes_id)
    WHERE (account IN (SELECT name FROM committed)) IS TRUE
    ON CONFLICT (account, key) DO UPDATE SET (value, votes_id) = (excluded.value, excluded.votes_id)
), written_payments AS (
    INSERT INTO quorumpay.payments
    SELECT * FROM unnest(
        $15::text[], $16::text[], $17::text[], $18::text[]::numeric[], $19::bytea[],
        $20::timestamptz[], $21::timestamptz[], $22::timestamptz[], $23::text[], $24::text[], $25::text[],
        $26::bytea[], $27::bigint[], $28::integer[], $29::bytea[], $30::bytea[]
    ) AS new (account)
    WHERE (account IN (SELECT name FROM committed)) IS TRUE
    ON CONFLICT (account, key) DO UPDATE
    SET (
        expires_at, finished_at, status, error_code, error_detail,
        transfer_id, sequence, output_index, certificate_prefix, votes_id
    ) = (
        excluded.expires_at, excluded.finished_at, excluded.status, excluded.error_code, excluded.error_detail,
        excluded.transfer_id, excluded.sequence, excluded.output_index, excluded.certificate_prefix,
        excluded.votes_id
    )
)
-- The result is usually short, so sending it to a paused instance cannot block the commit.
SELECT
    ARRAY(SELECT name FROM unnest($1::text[]) AS name WHERE name NOT IN (SELECT name FROM committed)),
    (SELECT value FROM counted)
