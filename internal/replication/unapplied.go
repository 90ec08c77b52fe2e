package replication

// A Command is an entry of a log that is for the machine.
type Command struct {
	Index uint64
	Data  []byte
}

// Unapplied returns the commands in the replica's log that its machine has yet to get. They may never be committed.
// After a restart they also include committed ones, until a leader has said which those are.
func (g *Group) Unapplied() (commands []Command) {
	g.call(func() {
		log := g.replica.log
		for i := max(g.Status().Applied, log.record.BaseIndex) + 1; i <= log.last().index; i++ {
			if entry := log.readEntry(i); !isConfig(entry) && len(entry.Data) > 0 {
				commands = append(commands, Command{i, entry.Data})
			}
		}
	})
	return commands
}
