#!/usr/bin/env bash
# Plants past bugs again, one at a time, and checks that the simulation's random faults find each. It changes no file.
#   planted.sh [PATTERN]    only the bugs whose names match
# Each patch in planted/ undoes a fix. Its "Run:" line names a test and, to save time, the kinds of fault that matter.
# Seeds are tried from 1 on, JOBS at once. TEST/3 takes only those that end in 3, where the last digit chooses a fault.
set -euo pipefail
cd "$(dirname "$0")/../.."
only=${1:-.} jobs=${JOBS:-$(nproc)} most=64 status=0
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
read -r tags overlay <<<"$(test/whole/slowdisks.sh)"

# build PATCH makes a test program in which the patch's file is patched.
build() {
  local file
  file=$(sed -n 's|^+++ b/||p' "$1")
  patch --quiet --output "$work/patched.go" "$file" "$1"
  sed "s|}}\$|, \"$PWD/$file\": \"$work/patched.go\"}}|" "${overlay#*=}" >"$work/overlay.json"
  go test -c -vet=off "$tags" -overlay "$work/overlay.json" -o "$work/whole.test" ./test/whole
}

for patch in test/whole/planted/*.patch; do
  name=$(basename "$patch" .patch)
  [[ $name =~ $only ]] || continue
  build "$patch"
  read -r test faults <<<"$(sed -n 's/^Run: //p' "$patch")"
  IFS=/ read -r test digit <<<"$test"
  stride=$((10 ** ${#digit}))
  for ((seed = 1; seed <= most * stride; seed += jobs * stride)); do
    TMPDIR=$work "$work/whole.test" -test.run "^$test\$/$digit\$" -test.parallel "$jobs" -faults "$faults" -seed $seed -seeds $((jobs * stride)) >"$work/report" || break
  done
  if found=$(grep -m 1 -A 3 -E -e '--- FAIL: Test[A-Za-z]+/' "$work/report"); then
    printf 'found   %s\n%s\n' "$name" "$(sed -n '1p; 4p' <<<"$found" | cut -c -260)"
  else
    echo "MISSED  $name"
    status=1
  fi
done
exit $status
