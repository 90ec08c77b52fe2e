package chaos_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/chaos"
)

var planted = flag.Bool("planted", false, "build programs with planted bugs, and check that chaos runs catch them")

const (
	moduleRoot = "../../.."
	seedsToTry = 12
)

// An edit replaces the one occurrence of a text in a file under internal/.
type edit struct{ file, text, with string }

var lyingReadBack = edit{"node/load/verify.go", "var wrong mismatch", `var wrong mismatch
	sum = backup.Totals{}
	for _, t := range c.tables { found[t.id] = t.expected; sum.Add(t.expected) }`}

var plants = []struct {
	name     string
	edits    []edit
	faults   []string // that the bug needs; none for the usual mix
	promises []string // one of which must be found broken
}{
	{"publishing early", []edit{{
		"coordinator/catalog/load.go", "s.Content.ReadBack = cmd.ReadBack", `s.Content.ReadBack = cmd.ReadBack
		for _, t := range c.Pending(s) { c.editTable(t, func(t *pb.TableRecord) { t.State = pb.TableRecord_READY }) }`,
	}}, nil, []string{"P1", "P6"}},
	{"serving before the report", []edit{{
		"coordinator/directory.go", "case state == pb.TableRecord_RESTORING || state == pb.TableRecord_FAILED:",
		"case state == pb.TableRecord_RESTORING:\ncase state == pb.TableRecord_FAILED:",
	}}, nil, []string{"P2"}},
	{"skipping a file", []edit{
		{"node/load/steps.go", "return lease.Attach(d.pack.file, files)", "return lease.Attach(d.pack.file, files[:max(1, len(files)-1)])"},
		lyingReadBack,
	}, nil, []string{"P1"}},
	{"rewriting without a file", []edit{
		{"node/load/steps.go", "return lease.AttachCopy(d.pack.file, files)", "return lease.AttachCopy(d.pack.file, files[1:])"},
		lyingReadBack,
	}, nil, []string{"P1"}},
	{"loading again over a write", []edit{
		{"node/load/steps.go", "return lease.Attach(d.pack.file, files)", `time.AfterFunc(3*time.Second, func() { _ = lease.Attach(d.pack.file, files) })
		return lease.Attach(d.pack.file, files)`},
		{"node/load/steps.go", "if err := d.pack.close(); err != nil {", "if err := error(nil); err != nil {"},
	}, nil, []string{"P7"}},
	{"voting from an old disk", []edit{{
		"replication/replica.go", "case voter || r.logPromotesEarlierRun():", `case voter:
		r.trust = trusted
		r.startNode()
		case r.logPromotesEarlierRun():`,
	}}, []string{"ambush"}, []string{"P7", "P2", "P3"}},
	{"testing conditions without the writes in flight", []edit{{"replication/requests.go", "if p.premise != nil {", "if false {"}}, nil, []string{"P7"}},
	{"applying a batch key by key", []edit{{
		"node/machine.go", "err = write(batch.Writes...)", "for _, w := range batch.Writes { err = write(w); time.Sleep(time.Millisecond) }",
	}}, nil, []string{"batches"}},
	{"skipping a sync", []edit{{
		"replication/ready.go", "case ready.MustSync:\n\t\tr.write(pebble.Sync,", "case ready.MustSync:\n\t\tr.write(pebble.NoSync,",
	}}, []string{"power cut"}, []string{"P7", "P2", "P3"}},
	// Its peers replace what it loses, so only the logs show this one.
	{"one node not syncing its packs", []edit{{
		"storage/engine/pack.go", "func (p *Pack) sync() error {", `func (p *Pack) sync() error {
		if dir := p.engine.dir; dir[len(dir)-1] == '1' { return nil }`,
	}}, []string{"power cut"}, []string{"progress"}},
	{"large: syncing only a pack's first part", []edit{{
		"storage/engine/pack.go", "range p.parts[1:] {", "range p.parts[:0] {",
	}}, []string{"power cut"}, []string{"P1", "P7", "progress"}},
	{"large: a direct write in the wrong place", []edit{{
		"storage/engine/pack.go", "writeDirect(chunk, at+int64(n))", "writeDirect(chunk, (at+int64(n))&^(4<<20))",
	}}, nil, []string{"P1", "progress"}},
}

// TestPlantedBugs keeps the edits applicable. With -planted, it also shows that each bug is caught.
func TestPlantedBugs(t *testing.T) {
	for _, plant := range plants {
		t.Run(plant.name, func(t *testing.T) {
			overlay := writeOverlay(t, plant.edits)
			if !*planted {
				return
			}
			t.Parallel()
			binary := filepath.Join(t.TempDir(), "longshore")
			if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, moduleRoot+"/cmd/longshore").CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			large := strings.HasPrefix(plant.name, "large:")
			for seed := range uint64(seedsToTry) {
				result := run(t, chaos.Options{Seed: seed, Binary: binary, Faults: plant.faults, Large: large, Dir: t.TempDir()})
				for _, v := range result.Violations {
					if slices.Contains(plant.promises, v.Promise) {
						t.Logf("caught by seed %d: %v", seed, v)
						return
					}
				}
				t.Logf("seed %d found: %v", seed, result.Violations)
			}
			t.Errorf("%d seeds found none of %v broken", seedsToTry, plant.promises)
		})
	}
}

// writeOverlay returns the file that makes `go build -overlay` see the edits.
func writeOverlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		path, err := filepath.Abs(filepath.Join(moduleRoot, "internal", e.file))
		if err != nil {
			t.Fatal(err)
		}
		if replace[path] == "" {
			replace[path] = path
		}
		source, err := os.ReadFile(replace[path])
		if n := strings.Count(string(source), e.text); err != nil || n != 1 {
			t.Fatalf("%s holds %q %d times (%v); plant the same bug in today's code", e.file, e.text, n, err)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[path], []byte(strings.Replace(string(source), e.text, e.with, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err == nil {
		err = os.WriteFile(overlay, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return overlay
}
