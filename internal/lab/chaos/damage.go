package chaos

import (
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

var damageCauses = map[kind]damage.Cause{corrupt: damage.DamagedFile, wipe: damage.LostDisk, rollBack: damage.LostDisk, ambush: damage.LostDisk}

// excuse lets a fault's targets log the damage that it explains.
func (n *nemesis) excuse(k kind, targets []string) {
	for _, name := range targets {
		if cause, ok := damageCauses[k]; ok {
			n.excuses.Add(n.LogFile(name), cause)
		}
	}
}

// noticeDamage records the damage that no fault explains.
func (n *nemesis) noticeDamage() {
	for _, p := range n.Processes() {
		for _, line := range n.excuses.Unexplained(n.LogFile(p.Name)) {
			n.record.Addf(history.Failed, "%s found damage that no fault explains: %s", p.Name, line)
		}
	}
}
