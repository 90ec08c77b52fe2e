package replication

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// A StoppedLog is a replica in the database of a host that is not running.
type StoppedLog struct {
	Stored
	// Term and Index are those of the last entry.
	Term, Index uint64
	// Commands is as for a Keep.
	Commands iter.Seq[[]byte]
}

// ReadStopped visits the replicas in a stopped host's database, and changes nothing. Commands works only during the visit.
func ReadStopped(db *pebble.DB, visit func(StoppedLog) error) error {
	logs, err := readLogs(pebbleDisk{db: db}, new(budget))
	return errors.Join(err, visitLogs(logs, visit))
}

// ReadIdle is ReadStopped for one replica, of a host that may be running. It may fail if the log is truncated meanwhile.
func ReadIdle(db *pebble.DB, group, replica uint64, visit func(StoppedLog) error) error {
	n := name{group, replica}
	logs, err := readLogsIn(pebbleDisk{db: db}, new(budget), n.key(0), n.key(0xff))
	return errors.Join(err, visitLogs(logs, visit))
}

func visitLogs(logs []*raftLog, visit func(StoppedLog) error) error {
	for _, l := range logs {
		log := StoppedLog{Stored: l.describe(), Term: l.last().term, Index: l.last().index, Commands: l.unrecordedCommands}
		if err := catch(func() { must(visit(log)) }); err != nil {
			return fmt.Errorf("the log of group %d: %w", l.group, err)
		}
	}
	return nil
}

// StoredName returns the name that the replicas in a host's database know the host by, or "" if none does. It changes nothing.
func StoredName(db *pebble.DB) (string, error) {
	logs, err := readLogs(pebbleDisk{db: db}, new(budget))
	for _, l := range logs {
		for _, seat := range l.record.GetRoster().GetSeats() {
			if seat.Id == l.describe().Replica {
				return seat.Node, nil
			}
		}
	}
	return "", err
}
