package pace

import "time"

const (
	fewestLists, mostLists = 2, 8
	promptList             = 250 * time.Millisecond
)

// Lists is a node's budget for asking the leading coordinator for shards' file entries. Every node
// asks in the instant that a job starts, and the leader's heartbeats queue behind all that they have
// asked. So a node begins with few, and goes to more only while the answers are prompt.
type Lists struct{ waiting, extra int }

// Open reports whether another list may be asked for.
func (l *Lists) Open() bool { return l.waiting < fewestLists+l.extra }

// Waiting reports whether a list has been asked for and has not come.
func (l *Lists) Waiting() bool { return l.waiting > 0 }

// Take notes that a list has been asked for.
func (l *Lists) Take() { l.waiting++ }

// Give ends the wait for a list.
func (l *Lists) Give(took time.Duration) {
	l.waiting--
	if took > promptList {
		l.extra /= 2
	} else {
		l.extra = min(l.extra+1, mostLists-fewestLists)
	}
}
