package catalog

import "github.com/longshore-db/longshore/internal/pb"

// Any number of commands may be answered while a try waits for its turn or its result. So the process that runs
// the try follows the command: it sees every answer go by, and keeps this one's. That is no part of the replicated
// state, and Apply never depends on it.

type followedCommand struct {
	tries  int
	answer *pb.Answer // nil if no try has been applied or refused
}

// Follow keeps the answer to a command, whose first try came after the revision since, until end is called.
// It does nothing if the answer may have been forgotten already.
func (c *Catalog) Follow(token, since uint64) (end func()) {
	f := c.followed[token]
	if f == nil {
		if f = (&followedCommand{answer: c.Answer(token)}); f.answer == nil && c.mayHaveForgotten(since) {
			return func() {}
		}
		c.followed[token] = f
	}
	f.tries++
	return func() {
		if f.tries--; f.tries == 0 {
			delete(c.followed, token)
		}
	}
}

// Recall is Answer, but never forgets the answer to a command that is followed.
func (c *Catalog) Recall(token uint64) *pb.Answer {
	if f := c.followed[token]; f != nil {
		return f.answer
	}
	return c.Answer(token)
}

// Unanswered reports whether a command is followed, and no try of it has been applied or refused.
// Its next try may then count as one since the present revision.
func (c *Catalog) Unanswered(token uint64) bool {
	f := c.followed[token]
	return f != nil && f.answer == nil
}
