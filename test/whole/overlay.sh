# shellcheck shell=bash
# Lets tests build with edited copies of files of Go's runtime. The Go installation is not changed,
# but the first build with each overlay compiles every package again.

overlay_dir=${XDG_CACHE_HOME:-$HOME/.cache}/longshore-overlay/$(go env GOVERSION)
overlay_entries=()
mkdir -p "$overlay_dir"

# save writes its input to a file at one moment, since another build may be reading that.
save() { cat >"$1.$$" && mv "$1.$$" "$1"; }

# edit FILE SCRIPT adds a copy of a file of the runtime to the overlay, changed by a sed script.
edit() {
  local source
  source=$(go env GOROOT)/src/runtime/$1
  sed "$2" "$source" | save "$overlay_dir/$1"
  if cmp -s "$source" "$overlay_dir/$1"; then
    echo "$source no longer has the text to edit" >&2
    return 1
  fi
  overlay_entries+=("\"$source\": \"$overlay_dir/$1\"")
}

# overlay NAME prints the flag for the edits so far.
overlay() {
  local IFS=,
  echo "{\"Replace\": {${overlay_entries[*]}}}" | save "$overlay_dir/$1.json"
  echo "-overlay=$overlay_dir/$1.json"
}

# The timers of a synctest bubble share one context of the race detector, which crashes when two threads
# use it at once (https://go.dev/issue/78156). This gives them the context of the thread, as other timers have.
edit_bubble_timers() {
  edit time.go 's/tsLocal = &bubble.timers$/tsLocal = \&gp.m.p.ptr().timers/; s/= bubble.timers.raceCtx$/= gp.m.p.ptr().timers.raceCtx/'
}
