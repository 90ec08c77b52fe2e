#!/usr/bin/env bash
# Times an import of Parquet from an emulated bucket, in one part and then in eight. Each part has one core, as a stand-in
# for a machine of its own. It needs ten cores, and parquet-python: a Python with DuckDB, as .ci/run installs it.
# Usage: internal/lab/import.sh LONGSHORE FOLDER [ROWS]. The input stays in FOLDER for the next run.
set -euo pipefail
longshore=$1 folder=$2 rows=${3:-32000000}
export AWS_ENDPOINT_URL=http://127.0.0.1:9411 AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

if [[ ! -e $folder/lake/orders.parquet ]]; then
  mkdir -p "$folder/lake"
  parquet-python -c 'import duckdb, sys; duckdb.sql(sys.argv[1])' "
    COPY (SELECT i AS id, hash(i, 1) % 2000000 AS customer, ['new', 'paid', 'packed', 'sent'][1 + (hash(i, 2) % 4)::INT] AS state,
      (hash(i, 3) % 100000 / 100)::DECIMAL(9, 2) AS total, TIMESTAMP '2026-01-01' + to_seconds(i) AS placed, md5(i::TEXT) AS reference,
      hash(i, 4) % 200 || ' Harbour Road, ' || hash(i, 5) % 90000 AS address, repeat('handle with care ', (hash(i, 6) % 5)::INT) AS note
    FROM range($rows) t(i)) TO '$folder/lake/orders.parquet'"
fi
mkdir -p "$folder/backups"
taskset -c 8,9 "$longshore" lab store --dir "$folder" --listen 127.0.0.1:9411 --latency 30ms --conn-bandwidth 100MB/s &>/dev/null &
trap 'kill $!; rm -rf "$folder/backups"' EXIT
sleep 1

TIMEFORMAT='%R s, of which CPU %U + %S'
for parts in 1 8; do
  echo -n "$parts parts: "
  time (
    for ((part = 1; part <= parts; part++)); do
      taskset -c $((part - 1)) "$longshore" import s3://lake/orders.parquet --table orders --key id \
        --part "$part/$parts" --to "s3://backups/$parts" &>/dev/null &
    done
    wait
    "$longshore" import --join --to "s3://backups/$parts" --json 2>/dev/null >"$folder/backups/$parts.json"
  ) 2>&1
  grep -Eo '"(keys|bytes|checksum)":[^,}]*' "$folder/backups/$parts.json" | paste -s -d ' ' -
done
