# shellcheck shell=bash
# Runs checks side by side for .ci/run, and reports on them.

logs=$(mktemp -d -t longshore-ci-XXXXXX)
failed=()
declare -A running=() # by the name of each running check, the id of its process group

interrupt() {
  for group in "${running[@]}"; do
    kill -INT -- "-$group" || true
  done
  wait
  exit 130
}
trap interrupt INT TERM

# disk describes the disk of the tests' clusters. Their nodes refuse every restore once it is 85% full, whoever filled it.
disk() { df -Pk "$logs" | awk 'NR == 2 { printf "the disk is %s full, and %.1f GB below 85%%", $5, (0.85 * ($3 + $4) - $3) * 1024 / 1e9 }'; }

# start begins the named checks.
start() {
  local name began=$SECONDS
  printf '\n== Start at %d s: %s (%s)\n' "$began" "$*" "$(disk)"
  set -m # gives each check a process group, in which it does not ignore interrupts
  for name in "$@"; do
    (
      trap 'echo $((SECONDS - began)) >"$logs/$name.seconds"' EXIT
      "check_$name"
      touch "$logs/$name.passed"
    ) </dev/null >"$logs/$name.log" 2>&1 &
    running[$name]=$!
  done
  set +m
}

# finish waits for the named checks, and prints the output of each in one piece.
# A failure does not stop other checks, so one run finds every problem.
finish() {
  local name result
  for name in "$@"; do
    result=passed
    wait "${running[$name]}" || true # the shell forgets the status of a process whose id has been used again
    if [[ ! -e $logs/$name.passed ]]; then
      result=FAILED
      failed+=("$name")
    fi
    unset "running[$name]"
    printf '\n== %s %s in %d s\n' "$name" "$result" "$(cat "$logs/$name.seconds")"
    cat "$logs/$name.log"
  done
}

# stage runs the named checks at once.
stage() {
  start "$@"
  finish "$@"
}

# give_way leaves the named checks only the CPU that nothing else wants.
give_way() {
  local name
  for name in "$@"; do
    [[ -e $logs/$name.seconds ]] || renice -n 19 -g "${running[$name]}" >/dev/null || true # it may be ending
  done
}

# list_gaps names the tests that were skipped, and the known bugs that their tests did not show.
list_gaps() {
  printf '\n== Skipped, for the reasons above\n'
  grep -h '^=== SKIP' "$logs"/*.log || echo none
  printf '\n== Known bugs that did not show\n'
  grep -hso 'known bug .* did not show' "$logs"/events.* || echo none
}

# summarize names the checks and tests that failed, and fails if there are any.
# Their errors come last, in 8 kB, for a reader who is shown only the end of the output.
summarize() {
  local name failed_logs=()
  list_gaps
  if ((${#failed[@]} == 0)); then
    printf '\n== All checks passed in %d s\n' "$SECONDS"
    rm -r "$logs"
    return
  fi
  for name in "${failed[@]}"; do
    printf '\n== FAILED: %s. Its output is above, and in %s\n' "$name" "$logs/$name.log"
    grep -E -m 30 '^ *(---|===) FAIL|^FAIL.|^panic:|DATA RACE' "$logs/$name.log" || tail "$logs/$name.log"
    failed_logs+=("$logs/$name.log")
  done
  printf '\n== Errors (%s)\n' "$(disk)"
  LC_ALL=C awk -v room=8000 -f .ci/errors.awk "${failed_logs[@]}"
  printf '\nTo repeat what failed: .ci/run %s\n' "${failed[*]}"
  return 1
}
