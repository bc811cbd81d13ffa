#!/bin/bash
# Measures one wallet on a new devnet of 40 validators: a payroll of 100,000 rows, separate payments,
# and opening the wallet as its history grows. Run it from the repository root, after
#   cargo build --release -p quorumpay -p quorumpay-wallet --bins --examples
set -euo pipefail
PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
directory=$(mktemp -d -p "$PWD/target")
quorumpay devnet --directory "$directory/devnet" --validators 40 > "$directory/devnet.log" &
devnet=$!
trap 'kill $devnet; wait; rm -r "$directory"' EXIT
cd "$directory"
until grep -qs ^ready devnet.log; do kill -0 $devnet; sleep 0.2; done
export QUORUMPAY_NETWORK=devnet/network.toml QUORUMPAY_WALLET=devnet/wallets/treasury

# Times a command, and prints the size of the wallet after it.
measure_command() {
  local label=$1 TIMEFORMAT=%R seconds
  shift
  seconds=$({ time "$@" > command.log 2>&1; } 2>&1) || { cat command.log; return 1; }
  echo "$label: $seconds s, wallet of $(du -m $QUORUMPAY_WALLET/state.redb | cut -f1) MiB"
}

address=$(quorumpay wallet address)
payroll_file $QUORUMPAY_NETWORK 100000 > payroll.csv
measure_command "one payment" quorumpay wallet pay --to "$address" --amount 1
measure_command "payroll" quorumpay wallet payroll payroll.csv --yes --run-id 1 --results results.csv
[ "$(grep -c ',"paid",' results.csv)" = 100000 ]
measure_command "same payroll again" quorumpay wallet payroll payroll.csv --yes --run-id 1
payment_rate $QUORUMPAY_NETWORK $QUORUMPAY_WALLET 1 100
payment_rate $QUORUMPAY_NETWORK $QUORUMPAY_WALLET 100 10000
payment_rate $QUORUMPAY_NETWORK $QUORUMPAY_WALLET 1000 100000
payment_rate $QUORUMPAY_NETWORK $QUORUMPAY_WALLET 10000 800000
measure_command "one payment after a million" quorumpay wallet pay --to "$address" --amount 1
measure_command "payroll after a million" quorumpay wallet payroll payroll.csv --yes --run-id 2
quorumpay audit --network $QUORUMPAY_NETWORK > /dev/null
