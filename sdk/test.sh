#!/usr/bin/env bash
# Usage: sdk/test.sh [build | test]
#
# `build` compiles, lints and packages both SDKs. `test` runs their tests, installs the packages outside the
# checkout, and pays from there. The default is both.
# QUORUMPAY_BINARY names the `quorumpay` executable; without it, Cargo builds one.
set -euo pipefail

sdk_directory=$(cd "$(dirname "$0")" && pwd)
package_directory=$sdk_directory/../target/sdk-packages
export PIP_DISABLE_PIP_VERSION_CHECK=1

if [[ ${1:-} != test ]]; then (
    rm -rf "$package_directory"
    mkdir -p "$package_directory"
    cd "$sdk_directory/python"
    python3 -m venv .venv
    .venv/bin/pip install --quiet --editable '.[dev]'
    .venv/bin/ruff check
    .venv/bin/ruff format --check
    .venv/bin/mypy
    .venv/bin/python -m build --wheel --outdir "$package_directory" --quiet

    cd "$sdk_directory/typescript"
    rm -rf build dist
    npm ci --ignore-scripts --no-audit --no-fund
    npm pack --silent --pack-destination "$package_directory"
    npm run --silent lint
) fi
if [[ ${1:-} == build ]]; then exit; fi

if [[ -z ${QUORUMPAY_BINARY:-} ]]; then
    (cd "$sdk_directory/.." && cargo build --package quorumpay)
    QUORUMPAY_BINARY=${CARGO_TARGET_DIR:-$sdk_directory/../target}/debug/quorumpay
fi
QUORUMPAY_BINARY=$(realpath "$QUORUMPAY_BINARY")
export QUORUMPAY_BINARY

work_directory=$(mktemp -d)
devnet_pid=
clean_up() {
    if [[ -n $devnet_pid ]]; then
        kill "$devnet_pid" && wait "$devnet_pid"
    fi || true
    rm -rf "$work_directory"
}
trap clean_up EXIT

echo "== Python"
cd "$sdk_directory/python"
.venv/bin/pytest --quiet

echo "== TypeScript"
cd "$sdk_directory/typescript"
npm --silent test

echo "== Simultaneous devices"
cd "$sdk_directory/python"
printf '%s\n' CliDevice PythonDevice TypeScriptDevice |
    xargs -P 3 -n 1 .venv/bin/pytest --quiet tests/simultaneous_devices.py -k

echo "== Installed packages"
cd "$work_directory"
cp "$sdk_directory"/{python/examples/pay_order.py,typescript/examples/pay-order.mjs} "$package_directory"/* .
python3 -m venv environment
environment/bin/pip install --quiet ./quorumpay-*.whl
npm install --prefix . --ignore-scripts --no-audit --no-fund ./quorumpay-*.tgz

mkfifo devnet.pipe
"$QUORUMPAY_BINARY" devnet --json --directory devnet >devnet.pipe &
devnet_pid=$!
read -r _ <devnet.pipe
export QUORUMPAY_NETWORK=devnet/network.toml
"$QUORUMPAY_BINARY" wallet new --wallet shop >/dev/null
shop=$("$QUORUMPAY_BINARY" wallet address --wallet shop)

# Takes a wallet directory and the command of an example. The wallet can afford the order twice.
check_example() {
    local directory=$1 address first second
    local command=("${@:2}" "$QUORUMPAY_NETWORK" "$directory")
    mkdir -m 755 "$directory"
    address=$("${command[@]}")
    [[ -n $(find "$directory/seed" -perm 600) ]]
    "$QUORUMPAY_BINARY" wallet pay --wallet devnet/wallets/treasury --to "$address" --amount 26
    first=$("${command[@]}" order-1047 "$shop" 12.50)
    second=$("${command[@]}" order-1047 "$shop" 12.50)
    echo "$first"
    [[ $first == "order-1047 is final in transfer "* && $second == "$first" ]]
    "$QUORUMPAY_BINARY" certificate verify "$directory/payment.cert"
}
check_example python-wallet environment/bin/python pay_order.py
check_example node-wallet node pay-order.mjs
"$QUORUMPAY_BINARY" wallet balance --wallet shop --json | grep '"balance": *"25.000000"'
