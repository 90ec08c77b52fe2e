#!/usr/bin/env bash
# Plants bugs in the catalog's code, one at a time, and checks that the simulations find each. It changes no file.
#   planted.sh [PATTERN]    only the bugs whose names match
set -euo pipefail
cd "$(dirname "$0")/.."
only=${1:-.} status=0
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

# plant NAME PACKAGE FILE EDIT [FILE EDIT]... runs a package's simulations with each file edited by sed.
plant() {
  local name=$1 package=$2 replaced='' found
  [[ $name =~ $only ]] || return 0
  for (( ; $# > 2; )); do
    shift 2
    sed -E "$2" "$1" >"$work/$#.go"
    if cmp -s "$1" "$work/$#.go"; then
      echo "The edit of $1 for '$name' no longer applies."
      exit 1
    fi
    replaced+="\"$PWD/$1\": \"$work/$#.go\","
  done
  echo "{\"Replace\": {${replaced%,}}}" >"$work/overlay.json"
  go test -vet=off -overlay "$work/overlay.json" "$package" -run '^TestSimulat' -failfast >"$work/report" 2>&1 || true
  if found=$(grep -A 1 -m 1 -E -e '--- FAIL: Test[A-Za-z]+/' "$work/report"); then
    printf 'found   %s\n%.220s\n' "$name" "$found"
  else
    printf 'MISSED  %s\n' "$name"
    head -5 "$work/report"
    status=1
  fi
}

plant 'a lost disk is an excuse in an election' . keptlog/quorum.go 's/^func .* onlyGivenUp.*/& return e/'
plant 'a forced recovery needs no node' . keptlog/quorum.go 's/if halfVotes <= nodes/if nodes > 0 \&\& halfVotes <= nodes/' \
  keptlog/log.go 's/!HasNode\(keepers\)/& \&\& from.Head() == nil/'
plant 'a founding needs no node' . keptlog/quorum.go 's/if halfVotes <= nodes/if nodes > 0 \&\& halfVotes <= nodes/' \
  keptlog/log.go 's/!HasNode\(keepers\)/& \&\& from.Head() != nil/'
plant 'a later hello does not stop the catalog' . outdated.go 's/^func showsLater.*/& return false/'
plant 'a later hello does not stop an election' . keptlog/elect.go 's/l.Outdated != nil/false/'
plant 'histories are compared by revision' . catalog/terms.go 's/^func .* IncludesTerm.*/& return true/; s/^func .* skipped.*/& return false/'
plant 'an epoch is kept across a change of keepers' ./keptlog keptlog/elect.go '/must be asked too/,/continue/{s/t.end\(nil\)/t.follow(nil)/; /continue/d;}'
plant 'a record of an older epoch counts' ./keptlog keptlog/follower.go 's/ && f.held.Accepted == f.t.epoch//'
plant 'clones are elected by two of three nodes' ./keptlog keptlog/runs.go 's/if len\(missing\) > 0/& \&\& false/'
plant 'any runs go on with a single node' ./keptlog keptlog/runs.go 's/return t.Excuses.onlyGivenUp\(\)/return t.Excuses/'
exit $status
