# shellcheck shell=bash
# The checks of .ci/run: check_NAME is the check called NAME.

cores=$(nproc)

race_flags=$(test/whole/race.sh)
read -ra race <<<"$race_flags"

# pure lists the packages whose tests start no goroutines, so that the race detector would only
# slow them down. Every other package is tested with it.
pure=(./test/simulation ./internal/plan ./internal/pace ./internal/cli/importer/records)

# processes lists the packages whose test binary starts copies of itself as a cluster.
# Under the race detector, each package fills about eight cores.
processes=(./internal/lab/chaos ./internal/coordinator/backupjob)

# computing lists the slow packages whose tests wait for no real time, so that a busy machine cannot fail them.
computing=(./internal/storage/repository ./internal/coordinator/keptlog ./backup ./internal/cli/importer ./internal/storage/increment)

# longest lists the other packages that take longest under the race detector.
longest=(./internal/node ./test/formats ./internal/storage/engine ./internal/cli)

# tests_with FOLDER PATTERN prints a pattern for the names of a package's tests whose own text matches PATTERN.
tests_with() {
  awk -F '[ (]' -v wanted="$2" 'FNR == 1 || /^func / { name = $2 } name ~ /^Test/ && $0 ~ wanted { print "^" name "$" }' "$1"/*_test.go |
    sort -u | paste -s -d '|' -
}

# tests_in FILE... prints a pattern for the names of the tests in some files.
tests_in() { sed -n 's/^func \(Test[^(]*\).*/^\1$/p' "$@" | paste -s -d '|' -; }

# simulated matches the tests of replication that run in its simulation, and so in one goroutine.
simulated=$(tests_with internal/replication '[*]world|simulate[(]|runSeeds')

# simulated_e2e matches the tests of test/e2e that run on a simulated clock.
simulated_e2e=$(tests_with test/e2e 'simulate[(]|withEachSetting')

# concurrent_e2e matches the tests of test/e2e that run a node, or clients in several goroutines, inside the
# test's own program. In the others, the race detector would only watch data being made and compared.
concurrent_e2e=$(tests_with test/e2e \
  'upCramped|restoreAsOneDiskFills|keepBusy|failNoRequest|recordRequests|replaceUnderFaults|newHistory|catalogHistory|errgroup|WaitGroup')

# measuring_e2e matches the tests of test/e2e that measure memory.
measuring_e2e='StaysNearTheBudget|StayWithinASmall'

# faults_e2e matches the tests of test/e2e that run again on servers built with the race detector.
faults_e2e='KillInMidRestore|StandingBackupRestoresExactly|ReplacedAtOneMomentUnderFaults|EmptyAndOldDisks|ACoordinatorIsReplaced'
faults_e2e+='|AShardIsRebuiltFromItsLastCopy|KeepTheirCountsThroughCrashes'
faults_e2e+='|ShardsSplitUnderLoad|DroppingNineTablesInTen|AKeeperThatMissedTheEnds|MixedUpFolders'

# go_test is `go test`, but also names each test that it skips. It leaves a record in the folder of logs.
go_test() {
  go tool -modfile=tools/test/go.mod gotestsum --format standard-quiet --no-color --jsonfile "$(mktemp "${logs:?}/events.XXXXXX")" -- "$@"
}

test_with_race() { go_test "${race[@]}" -parallel $((cores < 8 ? cores : 8)) -timeout 30m "$@"; }

check_generated() {
  sums() { find . -name '*.pb.go' -not -path '*/node_modules/*' -exec cksum {} + | sort; }
  before=$(sums)
  go generate ./api
  if ! diff <(echo "$before") <(sums); then
    echo "Commit the output of: go generate ./api"
    return 1
  fi
}

check_format() {
  unformatted=$(git ls-files -z '*.go' | xargs -0 gofmt -l)
  if [[ -n $unformatted ]]; then
    printf 'Run gofmt -w on:\n%s\n' "$unformatted"
    return 1
  fi
}

check_vet() { go vet ./...; }

check_lint() { go tool -modfile=tools/lint/go.mod golangci-lint run --allow-parallel-runners ./...; }

check_shell() { git ls-files -z .ci/run scripts/release '*.sh' | xargs -0 shellcheck; }

check_javascript() { npm run check; }

check_models() { internal/replication/model/check.sh; }

check_pure() { go_test -timeout 30m "${pure[@]}"; }

check_simulated() { go_test -timeout 30m ./internal/replication -run "$simulated"; }

# test_with_slow_disks runs simulations, in which disks can then be slow. Each takes about a core.
test_with_slow_disks() {
  read -ra slow_disks <<<"$(test/whole/slowdisks.sh)"
  go_test "${slow_disks[@]}" -timeout 60m "$@"
}

check_whole() { test_with_slow_disks ./test/whole; }

check_scenarios() { test_with_slow_disks ./test/e2e -run "$simulated_e2e"; }

# check_races runs the simulated tests that have concurrent clients again, with every server under the race detector.
check_races() {
  both=$(tr '|' '\n' <<<"$simulated_e2e" | grep -E "^.(${concurrent_e2e//[$^]/}|TestOpenTablesOutliveANodeAndItsDisk).$" | paste -s -d '|' -)
  test_with_slow_disks -race ./test/e2e -run "$both"
}

# check_raced_seeds does that for one seed of each test with random faults.
check_raced_seeds() { test_with_slow_disks -race ./test/whole -run 'Faults$/^1$'; }

# check_raced_switches does that for the main tests of standbys and rollbacks.
check_raced_switches() {
  switches=$(tests_in test/whole/{standby,standby_stuck,promotion,failback,rollback,rollback_holders,rollback_progress}_test.go)
  test_with_slow_disks -race ./test/whole -parallel 8 -skip 'Faults$' -run "$switches"
}

# check_compile fills Go's build cache, so that the compiler does not compete with later tests.
check_compile() {
  go list -export -test -deps "${race[@]}" ./... >/dev/null
  go list -export -test -deps ./... >/dev/null
  go test ./test/e2e -count 1 -run '^TestEarlierReleasesBuild$'
}

# check_quick runs the README's test command.
check_quick() { go test -short ./...; }

check_race_computing() { test_with_race "${computing[@]}"; }

check_race_longest() { test_with_race -p $(((cores + 11) / 12)) "${longest[@]}"; }

# check_race tests every package that has no other check. The slowest start first.
check_race() {
  others=$(go list "${pure[@]}" "${processes[@]}" "${computing[@]}" "${longest[@]}" ./internal/replication ./test/e2e ./test/whole)
  list=$(go list ./internal/coordinator{,/raftgroup} ./internal/storage/objstore ./internal/node/load ./internal/transport/rpc ./... | grep -vxF "$others")
  mapfile -t packages <<<"$list"
  test_with_race -p $(((cores + 7) / 8)) "${packages[@]}"
}

check_processes() { test_with_race -p 1 "${processes[@]}" -skip '^TestLarge$'; }

check_e2e() { go_test -timeout 30m ./test/e2e -skip "$simulated_e2e|$concurrent_e2e|$measuring_e2e"; }

# check_concurrent runs what check_simulated and check_e2e leave to the race detector.
check_concurrent() {
  local status=0
  test_with_race ./internal/replication -skip "$simulated" || status=1
  test_with_race ./test/e2e -run "$concurrent_e2e" -skip "$simulated_e2e" -parallel $((cores < 4 ? cores : 4)) || status=1
  return $status
}

# check_servers passes -race on to the tests' build of the program. A race in any server's log fails its test.
check_servers() { GOFLAGS="$(go env GOFLAGS) $race_flags" go_test -timeout 30m ./test/e2e -run "$faults_e2e" -parallel $(((cores + 7) / 8)); }

# check_large is a fault test with large files. The race detector would make it several times as long.
# It also runs the tests that measure memory, and those of each file that is not built under the race detector.
check_large() {
  go_test ./internal/lab/chaos -run '^TestLarge$' -large
  for file in $(git grep -l '^//go:build !race' -- '*_test.go'); do
    go_test "./${file%/*}" -run "$(tests_in "$file")"
  done
  go_test ./test/e2e -parallel 1 -run "$measuring_e2e"
}

# check_trials holds real processes to the promised times beside a broken path and a frozen disk, so it has no race detector.
check_trials() { go_test ./internal/lab/chaos -run '^TestTrials$/^(broken_path|frozen_disk)$' -trials; }
