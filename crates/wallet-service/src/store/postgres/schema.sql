CREATE SCHEMA IF NOT EXISTS quorumpay;

CREATE TABLE quorumpay.identity (
    format_version integer NOT NULL,
    network_id text NOT NULL,
    keys text NOT NULL
);

CREATE TABLE quorumpay.instances (
    id bigint PRIMARY KEY,
    url text NOT NULL,
    expires_at timestamptz NOT NULL
);

-- Only the instance `owner` can commit to the accounts of `partition`.
CREATE TABLE quorumpay.leases (
    partition smallint PRIMARY KEY,
    owner bigint
);
INSERT INTO quorumpay.leases SELECT generate_series(0, 255);

-- The free space keeps an updated row in its page.
CREATE TABLE quorumpay.accounts (
    name text COLLATE "C" PRIMARY KEY,
    address text COLLATE "C" NOT NULL,
    partition smallint NOT NULL,
    version bigint NOT NULL,
    next_sequence bigint NOT NULL,
    is_active boolean NOT NULL,
    state bytea NOT NULL
) WITH (fillfactor = 70);
CREATE INDEX active_accounts ON quorumpay.accounts (partition) WHERE is_active;

-- The wallets' histories. A null value is a removed key.
CREATE TABLE quorumpay.entries (
    account text COLLATE "C",
    key bytea,
    value bytea,
    votes_id bytea,
    PRIMARY KEY (account, key)
);

CREATE TABLE quorumpay.payments (
    account text COLLATE "C",
    key text COLLATE "C",
    recipient text COLLATE "C" NOT NULL,
    amount numeric(20, 6) NOT NULL,
    memo bytea NOT NULL,
    accepted_at timestamptz NOT NULL,
    expires_at timestamptz,
    finished_at timestamptz,
    status text NOT NULL,
    error_code text,
    error_detail text,
    transfer_id bytea,
    sequence bigint,
    output_index integer,
    -- `certificate_prefix || votes.votes` is the payment's certificate file.
    certificate_prefix bytea,
    votes_id bytea,
    PRIMARY KEY (account, key)
);
CREATE INDEX unfinished_payments ON quorumpay.payments (account, key)
    WHERE status IN ('pending', 'indeterminate');

CREATE TABLE quorumpay.votes (
    id bytea PRIMARY KEY,
    votes bytea NOT NULL
);
