#!/usr/bin/env bash
# Usage: compare-engines.sh PORT. Loads index entries like the indexer's into RocksDB, and transfers into
# ClickHouse on the loopback port PORT. It needs Debian's rocksdb-tools, clickhouse-server and
# clickhouse-client. journal/indexer-segments.md has the results.
set -euo pipefail
port=$1
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT

echo "RocksDB: five random keys make one transfer, without its record"
time db_bench --db="$directory/rocksdb" --benchmarks=fillrandom --num=1000000000 --duration=15 \
    --threads=1 --memtablerep=vector --allow_concurrent_memtable_write=0 --max_write_buffer_number=4 --key_size=20 --value_size=6 --batch_size=1000 --disable_wal=1 --bloom_bits=10 \
    --compression_type=none --compaction_style=1 --max_background_jobs=4 --write_buffer_size=134217728 \
    --cache_size=1073741824 2>&1 | grep "micros.op\|WARNING"
du -sm "$directory/rocksdb"

cat >"$directory/config.xml" <<XML
<yandex>
  <logger><level>error</level><console>1</console></logger>
  <listen_host>127.0.0.1</listen_host><tcp_port>$port</tcp_port>
  <path>$directory/clickhouse/</path><mark_cache_size>5368709120</mark_cache_size>
  <profiles><default/></profiles><quotas><default/></quotas>
  <users><default><password/><networks><ip>127.0.0.1</ip></networks><profile>default</profile><quota>default</quota></default></users>
</yandex>
XML
clickhouse-server --config-file="$directory/config.xml" >/dev/null &
run_query() { clickhouse-client --host 127.0.0.1 --port "$port" "$@"; }
until run_query --query 'SELECT 1' &>/dev/null; do sleep 0.2; done
# Each order is a table. Only the first has the whole transfer.
run_query --multiquery --query "
    CREATE TABLE debits (sender FixedString(32), sequence UInt64, recipient FixedString(32), amount UInt64,
        nonce UInt32, time UInt64, id UInt64, position UInt64) ENGINE = MergeTree ORDER BY (sender, sequence);
    CREATE MATERIALIZED VIEW credits ENGINE = MergeTree ORDER BY (recipient, time)
        AS SELECT recipient, time, sender, sequence, amount FROM debits;
    CREATE MATERIALIZED VIEW ids ENGINE = MergeTree ORDER BY id AS SELECT id, position FROM debits;"
echo "ClickHouse: 8 million transfers in commits of 8,000, without syncs and duplicate detection"
time run_query --max_block_size 8000 --min_insert_block_size_rows 8000 --query "
    INSERT INTO debits SELECT SHA256(toString(rand(1) % 4000000)), intDiv(number, 4000000),
        SHA256(toString(toUInt64(pow(3.57 * rand(2) / 4294967296 + 1, 10)))), rand(3) % 100000000, rand(4),
        intDiv(number, 400), rand64(5), number FROM numbers(8000000)"
run_query --query 'SELECT sum(bytes) / 8000000 FROM system.parts WHERE active'
echo "Seconds for a page of the busiest account, and for the duplicate detection of one commit"
run_query --time --format Null --query "
    SELECT * FROM credits WHERE recipient = SHA256('1') ORDER BY time DESC LIMIT 100"
run_query --time --format Null --query "SELECT sender, sequence FROM debits
    WHERE sender IN (SELECT SHA256(toString(rand() % 4000000)) FROM numbers(8000))"
