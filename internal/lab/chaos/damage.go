package chaos

import (
	"os"
	"regexp"
	"slices"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

// Damage is repaired from other replicas, so clients would never show the lost sync or stray write
// behind it. These look for it in the logs.

// A symptom is what a process logs when it gives up on something that it stored.
type symptom struct {
	line   *regexp.Regexp
	causes []kind // the faults that explain it
}

var symptoms = []symptom{
	{regexp.MustCompile(`"msg":"(stored data|the disk|the log database) is damaged.*`), []kind{corrupt}},
	{regexp.MustCompile(`"msg":"the replica (is broken|cannot start).*`), []kind{corrupt, wipe, rollBack, ambush}},
}

// harmless matches replicas that are given up by design: one whose node restarted before it had
// joined, and one that a merge has overtaken.
var harmless = regexp.MustCompile(`(the replica is not on this disk|has taken over the replica's keys)"`)

// An excuse lets one process show one of the symptoms.
type excuse struct {
	process string
	symptom int
}

// excuse notes where the logs of a fault's targets end, as it begins.
func (n *nemesis) excuse(k kind, targets []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range targets {
		log, err := os.Stat(n.LogFile(name))
		for i, s := range symptoms {
			if _, already := n.excused[excuse{name, i}]; err == nil && !already && slices.Contains(s.causes, k) {
				n.excused[excuse{name, i}] = log.Size()
			}
		}
	}
}

// noticeDamage records each symptom that a process showed before any fault had explained it.
func (n *nemesis) noticeDamage() {
	for _, p := range n.Processes() {
		log, _ := os.ReadFile(n.LogFile(p.Name)) // The spare may have none.
		for i, s := range symptoms {
			unexcused := log
			if from, ok := n.excused[excuse{p.Name, i}]; ok {
				unexcused = log[:from]
			}
			if lines := slices.DeleteFunc(s.line.FindAll(unexcused, -1), harmless.Match); len(lines) > 0 {
				n.record.Addf(history.Failed, "%s found damage that no fault explains: %s", p.Name, lines[0])
			}
		}
	}
}
