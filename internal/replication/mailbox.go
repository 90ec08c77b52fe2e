package replication

import "github.com/longshore-db/longshore/internal/replication/wire"

// maxLetters bounds a replica's mailbox.
const maxLetters = 4096

// mail is the work for one round. Orders and resyncs replace earlier ones, so that they do not
// pile up while the replica waits for its disk.
type mail struct {
	any       bool
	tasks     []task
	want      *Want
	resyncs   map[string]bool // by node: whether it has restarted
	letters   []letter
	overflow  bool // letters were dropped
	heartbeat bool // a member has refused to confirm a read
	proposals []*proposal
}

type task struct {
	do    func()
	quiet bool // it needs no Raft node, and so does not activate the replica
}

type letter struct {
	from *peer
	*wire.Envelope
}

func (l letter) size() int64 { return int64(len(l.Raft)) + itemOverhead }

// resync tells the replica that messages to or from a node may have been lost. The caller wakes it.
func (g *Group) resync(node string, restarted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.mail.resyncs == nil {
		g.mail.resyncs = map[string]bool{}
	}
	g.mail.resyncs[node] = g.mail.resyncs[node] || restarted
}

// receive reports whether the replica has been started. Without room it drops the
// letter: a leader sends entries again by itself, and other losses cause a resync.
func (g *Group) receive(l letter) bool {
	switch l.Kind {
	case wire.Envelope_CONFIRM:
		g.answerConfirm(l)
		return true
	case wire.Envelope_CONFIRMED:
		g.countConfirmed(l)
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.started {
		return false
	}
	if len(g.mail.letters) < maxLetters && g.host.inbound.take(l.size()) {
		g.mail.letters = append(g.mail.letters, l)
	} else {
		g.mail.overflow = true
	}
	g.wakeLocked()
	return true
}

// post runs a task in the replica's next round. Tasks run even after it has stopped.
func (g *Group) post(do func()) { g.postTask(task{do: do}) }

// postQuietly is post for a task that needs no Raft node.
func (g *Group) postQuietly(do func()) { g.postTask(task{do: do, quiet: true}) }

func (g *Group) postTask(t task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.mail.tasks = append(g.mail.tasks, t)
	g.wakeLocked()
}

// call posts a task and waits for it.
func (g *Group) call(do func()) {
	done := make(chan struct{})
	g.post(func() {
		defer close(done)
		do()
	})
	g.host.env.await(g.name, done)
}

// wake makes the replica look at its situation again.
func (g *Group) wake() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wakeLocked()
}

func (g *Group) wakeLocked() {
	g.mail.any = true
	g.hasNews.Store(false)
	if !g.draining {
		g.draining = true
		g.host.env.spawn(g.name, g.drain)
	}
}

func (g *Group) drain() {
	for {
		g.mu.Lock()
		work := g.mail
		if g.draining = work.any; work.any {
			g.mail = mail{}
		}
		g.mu.Unlock()
		if !work.any {
			return
		}
		g.replica.round(work)
	}
}
