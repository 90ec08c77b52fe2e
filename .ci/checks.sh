# shellcheck shell=bash
# The checks of .ci/run: check_NAME is the check called NAME.

cores=$(nproc)

# pure lists the packages whose tests start no goroutines, so that the race detector would only
# slow them down. Every package that is not named in this file is tested with it.
pure=(./test/simulation ./internal/plan ./internal/pace)

# raced prints the packages of check_race.
raced() {
  go list ./... | grep -vxF "$(go list "${pure[@]}" ./test/e2e ./internal/lab/chaos)"
}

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

check_pure() { go test -timeout 30m "${pure[@]}"; }

# check_compile fills Go's build cache, so that the compiler does not compete with later tests.
check_compile() {
  go list -export -test -deps -race ./... >/dev/null
  go list -export -test -deps ./... >/dev/null
}

# check_quick runs the README's test command.
check_quick() { go test -short ./...; }

check_race() {
  raced | xargs go test -race -p $(((cores + 7) / 8)) -parallel $((cores < 8 ? cores : 8)) -timeout 30m
}

# The next two packages each limit how many clusters they run at once.
check_e2e() { go test -race -timeout 30m ./test/e2e; }

check_chaos() { go test -race -timeout 30m ./internal/lab/chaos; }

# check_large is a fault test with large files. The race detector would make it several times as long.
# It also runs the tests that measure memory, which skip under the race detector.
check_large() {
  go test ./internal/lab/chaos -run '^TestLarge$' -large &&
    go test ./test/e2e -parallel 1 -run 'StaysNearTheBudget|StayWithinASmall'
}
