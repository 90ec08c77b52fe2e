package repository

import "context"

// A cluster remembers only its last recovery. So when a point is stored after one, nothing shows whether another came before its
// cut, and the tenure of the points before must have ended by then:
//
//  1. No cut is taken until the history has accounted for every recovery so far.
//  2. That cannot be done while another job has yet to admit a point from before the recovery. Such a point ends its tenure itself.

// noteRecovery begins a tenure for a recovery that s has not accounted for, unless a point from before that is yet to be admitted.
func (a Addition) noteRecovery(ctx context.Context, s *State) error {
	due := func(s *State) bool {
		return a.Author.Linked && s.Newest != "" && a.Author.Recovered > last(s.Terms).Recovered
	}
	if !due(s) || a.Author.Unstored > s.Newest {
		return nil
	}
	a.Author.Unstored = ""
	_, err := a.addEntry(ctx, func(s *State) (string, bool, error) { return s.Newest, due(s), nil })
	return err
}

// admitLate ends a tenure with [Addition.EndsTenure], if the given point is the first from that one on to be admitted, and
// is from before the last recovery too. The recovery itself still counts for a later entry.
func (a Addition) admitLate(ctx context.Context, id string) error {
	if a.EndsTenure == "" || !a.Author.Linked || id < a.EndsTenure || id > a.Author.Unstored {
		return nil
	}
	author := a.Author
	author.Follows, author.Recovered, author.Unstored = true, 0, a.EndsTenure
	_, err := extend(ctx, a.Bookmarks.On(a.Store), a.Key, func(s *State) (*history, error) {
		if err := author.checkStillOwns(s); err != nil || s.Newest >= a.EndsTenure {
			return nil, err
		}
		h := author.nextEntry(s, author.termEnding(s, a.Key, false), a.Folder, id, true)
		return h, author.Ledger.Record(last(h.Terms).Position)
	})
	return err
}
