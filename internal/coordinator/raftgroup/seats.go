package raftgroup

// Seats reports whether a coordinator of this name is a member, as far as this one knows.
func (q *Quorum) Seats(name string) bool { return named(q.store.Roster().GetMembers(), name) != nil }
