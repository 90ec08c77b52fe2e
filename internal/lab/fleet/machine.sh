#!/usr/bin/env bash
# Runs one machine's part of a restore on many machines. internal/lab/README.md has the steps.
#
#   machine.sh start ROLE NAME ZONE   start a node or a coordinator; others reach it at NAME, or at $HOST if that is set
#   machine.sh gen NAME FLAGS...      make the backup s3://b/NAME in this machine's store
#   machine.sh store FLAGS...         serve that store on port 9000
#   machine.sh sample                 add a line to $LOGS/samples every 2 s, for table.py, until unsample
#   machine.sh watch JOB              add the job's state to $LOGS/JOB.jsonl every 2 s, until unwatch
#   machine.sh stop | unsample | unwatch
#   machine.sh wipe                   stop the server, and delete its data and log
#   machine.sh COMMAND...             any other longshore command, as the operator
#
# $KIT is a folder with the program, longshore, and three cluster folders: node, coordinator and operator.
# Data goes in $STATE and logs in $LOGS. Servers listen on $PORT of every address, or of $LISTEN if that is set.
set -euo pipefail
: "${KIT:?name the folder with the program and its credentials}" "${AWS_ENDPOINT_URL:?name the store}"
state=${STATE:-/var/tmp/longshore} logs=${LOGS:-/var/tmp} port=${PORT:-7400} longshore=$KIT/longshore
export AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true LONGSHORE_CLUSTER=$KIT/operator
ulimit -n "$(ulimit -Hn)"

# identity PID prints what tells a running process from a later one with its id: that id and when it started.
identity() { awk '$3 != "Z" {print $1, $22}' "/proc/$1/stat" 2>/dev/null || true; }

# launch NAME LOG COMMAND... starts a command in the background, in place of any earlier one of that name.
launch() {
  end "$1"
  "${@:3}" >>"$logs/$2" 2>&1 </dev/null &
  identity $! >"$logs/$1.pid"
}

# end NAME kills what launch started under a name, and waits for it.
end() {
  local pid started
  [[ -s $logs/$1.pid ]] || return 0
  read -r pid started <"$logs/$1.pid"
  while [[ $(identity "$pid") == "$pid $started" ]]; do
    kill -KILL "$pid" || true
    sleep 0.1
  done
  rm "$logs/$1.pid"
}

# sample prints the time; the processors' ticks (user, nice, system, idle, iowait, irq, softirq, steal);
# the server's ticks, bytes written and peak kB; and the bytes in and out of the Ethernet devices.
sample() {
  local pid files
  while sleep 2; do
    files=(/proc/stat /proc/net/dev)
    if read -r pid _ <"$logs/server.pid" && [[ -d /proc/$pid ]]; then
      files+=("/proc/$pid/stat" "/proc/$pid/io" "/proc/$pid/status")
    fi
    awk -v now="$(date +%s.%1N)" '
      FILENAME == "/proc/stat" && $1 == "cpu" {cpu = $2 " " $3 " " $4 " " $5 " " $6 " " $7 " " $8 " " $9}
      FILENAME == "/proc/net/dev" && $1 ~ /^e/ {got += $2; sent += $10}
      FILENAME ~ /[0-9]\/stat$/ {own = $14 + $15}
      $1 == "write_bytes:" {wrote = $2}
      $1 == "VmHWM:" {peak = $2}
      END {printf "%s %s %.0f %.0f %.0f %.0f %.0f\n", now, cpu, own, wrote, peak, got, sent}' "${files[@]}" || true
  done 2>/dev/null
}

watch_job() {
  while sleep 2; do timeout 10 "$longshore" job show "$1" --json 2>/dev/null || true; done
}

case ${1:?name a step} in
start)
  launch server process.log "$longshore" serve "$2" --cluster "$KIT/$2" --data "$state" --name "$3" --zone "$4" \
    --advertise "${HOST:-$3}:$port" --listen "${LISTEN:-}:$port"
  ;;
gen) "$longshore" lab gen --to "$state-store/b/$2" "${@:3}" ;;
store) launch server process.log "$longshore" lab store --dir "$state-store" --listen "${LISTEN:-}:9000" "${@:2}" ;;
sample) launch sample samples sample ;;
watch) launch watch "$2.jsonl" watch_job "$2" ;;
stop) end server ;;
unsample | unwatch) end "${1#un}" ;;
wipe)
  end server
  rm -rf "$state" "$logs/process.log"
  sync --file-system "$logs"
  ;;
*) exec "$longshore" "$@" ;;
esac
