package replication

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plantedSeeds = flag.String("planted-seeds", "", "run TestPlantedBugs, with this many seeds for each bug")

// simulations matches the random simulation and the scripted ones.
const simulations = "^TestSimulation$|^TestLeaderlessReads|^TestConditionalWrites|^TestAnOriginal|^TestANewMemberRefuses|^TestADiskIsNotProvenBy|^TestAStampFrom|^TestAReplacedWitness|^TestAWitnessThatIsRolled|^TestACopyFromJust|^TestTwinsBeside|^TestAWitnessEnds|^TestASlowSnapshot|Sleep|Settle"

// A plantedBug replaces one piece of a source file.
type plantedBug struct{ name, file, right, wrong string }

var plantedBugs = []plantedBug{
	{"no recovery on reopening", "replica.go", "case voter && how.fresh:", "case voter:"},
	{"no floor", "recovery.go", "return v.complete && !p.before(v.floor)", "return v.complete"},
	{"a joiner trusts any promotion", "olddisk.go", "case e.Promoted == r.run:", "case e.Promoted != asLearner:"},
	{"log writes not synced", "ready.go", "r.write(pebble.Sync,", "r.write(pebble.NoSync,"},
	{"applied index recorded without syncing the data", "checkpoint.go", "err := h.config.SyncData()", "err := error(nil)"},
	{"a child never recovers", "apply.go", "fresh := r.heard.before(at)", "fresh := true"},
	{"the highest term not adopted", "olddisk.go", "max(hard.term, r.verdict.term), r.id", "hard.term, r.id"},
	{"reads not confirmed", "confirm.go", " && c.confirmed(g.summary.roster):", ":"},
	{"a member confirms reads for any leader", "confirm.go", "g.summary.knowsItsVotes && g.summary.term <= l.Term", "true"},
	{"a member confirms leaderless reads from any log", "confirm.go", " && !end.before(g.summary.end)", ""},
	{"leaderless reads ignore unapplied entries", "leaderless.go", "single && !keys.anyIn(start, end)", "single || keys != nil"},
	{"a premise ignores the stored entries", "premise.go", "index > from.applied;", "index > stored;"},
	{"a premise ignores the proposals of its round", "premise.go", "stored + uint64(len(r.requests.accepted));", "stored;"},
	{"a premise ignores the entries applied since its read", "premise.go", "from := p.premise.From", "from := ReadPoint{r.term, r.log.applied}"},

	{"a member accepts an earlier run", "link.go", "p.host.runs.meet(p.node, frame.Lineage)", ""},
	{"a witness accepts an earlier run", "witness.go", "!h.runs.meet(request.Disk, request.Lineage) {", "false {"},
	{"the latest runs are not stored", "runs.go", "&wire.KnownRuns{Epochs: changed[name]}", "&wire.KnownRuns{}"},
	{"a new member does not learn the latest runs", "runs.go", "s.Node != r.host.config.Name && s.Epoch >", "false && s.Epoch >"},
	{"reads need no witnesses", "confirm.go", "s != twinned && slices", "slices"},
	{"a disk need not account for the runs that members know", "runs.go", "answer.Unaccounted = unaccounted", "answer.Unaccounted = unaccounted && false"},
	{"a repair does not make up for earlier runs' stamps", "stamps.go", "stamp.Epoch != 0 &&", "false &&"},
	{"any three witnesses may hold a stamp", "listed.go", "if len(byRun) < provers {", "if true {"},
	{"any run of a witness may prove a disk", "stamps.go", "case reply.Run != s.provers[w.Name],", "case s.provers[w.Name] == 0,"},
	{"a withdrawn run is unlisted at once", "listed.go", "l.withdrawn && s.witnessed >= l.changedAt,", "l.withdrawn,"},
	{"a clone says that its original has ended", "runs.go", "record.LockId == h.config.LockID", "true"},
	{"a witness ends its last run without an audit", "ended.go", "if !s.audit.passed {", "if s.audit.run == 0 {"},
	{"an audit ignores the stamps that the disk lacks", "ended.go", "case s.lacksLocked(reply):", "case false:"},
	{"a clone needs no firm refusals", "contacts.go", "witness && s.mayBeClone && !proven", "false"},
	{"a clone that restarts needs no firm refusals", "stamps.go", " || s.repaired != LatestEpoch(last.Epochs)", ""},
	{"a rebooted run ignores the list that it keeps", "stamps.go", "s.inheritList(record)", "s.inheritList(record); if s.mayBeClone { clear(s.listed) }"},
	{"an audit waits for admission", "contacts.go", "s.peekLocked()", ""},
	{"a list that is dropped stays on the disk", "listed.go", "record.Listed = nil", ""},
	{"absent witnesses stay listed", "listed.go", "return ahead >= witnessQuorum", "return ahead < 0"},

	{"promises need no witnesses", "gate.go", "p.index >= index && s.Id != forgetful", "p.index >= index"},
	{"votes need no witnesses", "gate.go", "r.gate.of(e.From).add(1, e.Stamp)", "r.gate.of(e.From).add(1, nil)"},
	{"a leader's own promise needs no witnesses", "gate.go", "self.add(own, r.host.stamps.next())", "self.add(own, nil)"},
	{"a stamp may precede its promise", "stamps.go", "Count: s.begun + 1}", "Count: s.begun}"},
	{"a disk is proven without its witnesses", "olddisk.go", "if r.recovery.proven {", "if true {"},
	{"a disk is proven by any witness", "stamps.go", "min(unsure, 1)) < witnessQuorum", "0) < witnessCount"},
	{"a witness does not store stamps", "witness.go", "h.store(key, next)", "h.store(key, &wire.WitnessRecord{Complete: true})"},
	{"absent members are never excused", "recovery.go", "if heard && slices", "if heard && false && slices"},
	{"an emptied member does not tell what is committed", "commit.go", "needed := e.Emptied", "needed := false"},

	{"an install is not resumed", "install.go", "r.finishInstall(staged, successor, hard); err != nil {\n\t\treturn err", "error(nil); err != nil {\n\t\treturn err"},
	{"a snapshot is discarded before its install is stored", "install.go", "r.syncData()\n\tr.log.restart", "staged.Discard(); r.syncData()\n\tr.log.restart"},

	{"any run of an appointed leader leads", "replica.go", "how.fresh && how.appointed != raft.None", "how.appointed != raft.None"},
	{"only a request wakes a replica", "sleep.go", "r.host.beats.Load() < r.g.neededUntil.Load()", "false"},
	{"a settlement stands for any answer", "settle.go", "digestOf(own) == digest", "digestOf(own)|1 != digest&0"},
	{"a settlement serves any run", "settle.go", "e.Run != p.host.incarnation || ", ""},
	{"a settlement accounts for no runs", "settle.go", "if s.GetUnaccounted() {", "if false {"},
	{"a member that lacks entries sleeps", "sleep.go", "hasWork) && r.isLevel()", "hasWork)"},

	{"a member without data sends snapshots", "log.go", " || l.record.LogOnly {", " {"},
	{"a member without data never stands", "election.go", "case voter && r.trust == trusted:", "case voter && r.trust == trusted && !r.logOnly():"},
	{"a checkpoint counts the commands that a member without data skipped", "checkpoint.go", "g.Status().Written()", "g.Status().Applied"},
	{"a filled member skips its log", "logonly.go", "r.replayFrom(r.log.record.Applied,", "r.replayFrom(r.log.applied,"},
	{"a member that a snapshot fills skips the later entries", "logonly.go", "r.replayFrom(index, a.header", "r.replayFrom(r.log.applied, a.header"},
	{"a member without data is sent no snapshot", "logonly.go", "f.wantsSnapshot &&", "f.wantsSnapshot && false &&"},
}

func (b plantedBug) source(t *testing.T) string {
	source, err := os.ReadFile(b.file)
	if err != nil || strings.Count(string(source), b.right) != 1 {
		t.Fatalf("to plant %q, %s must hold %q once (%v)", b.name, b.file, b.right, err)
	}
	return strings.Replace(string(source), b.right, b.wrong, 1)
}

// TestPlantedBugs shows that the simulation notices each bug. It builds the package once for each,
// so without its flag it only checks that the bugs can still be planted.
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			source, dir := bug.source(t), t.TempDir()
			if *plantedSeeds == "" {
				return
			}
			planted, overlay := filepath.Join(dir, bug.file), filepath.Join(dir, "overlay.json")
			replacements, _ := json.Marshal(map[string]any{"Replace": map[string]string{bug.file: planted}})
			must(os.WriteFile(planted, []byte(source), 0o600))
			must(os.WriteFile(overlay, replacements, 0o600))
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", simulations, ".", "-sim-seeds", *plantedSeeds).CombinedOutput()
			caught := regexp.MustCompile(`[1-9]\d* of \d+ seeds failed|--- FAIL: \w+`).FindAll(output, -1)
			if caught == nil {
				t.Fatalf("the simulation did not notice it:\n%s", output)
			}
			t.Logf("%s; %s", caught, regexp.MustCompile(`(replay with |seed \d+: ).{0,130}`).Find(output))
		})
	}
}
