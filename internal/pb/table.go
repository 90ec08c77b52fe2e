package pb

import "cmp"

// Shown returns a table's state as clients may know it. One that is ready but unreported is still being restored.
func (t *TableRecord) Shown() TableRecord_State {
	if (t.GetUnreported() || t.GetStandby() != 0) && t.State == TableRecord_READY {
		return TableRecord_RESTORING
	}
	return t.GetState()
}

// HiddenBy returns the number of the job that opens the table: its standby, or else the restore that loads it.
func (t *TableRecord) HiddenBy() uint64 { return cmp.Or(t.GetStandby(), t.GetJob()) }

// NamedVersion returns the version that the table has under its Name. In mid-rename, the record has that of the next name.
func (t *TableRecord) NamedVersion() uint64 {
	if t.GetState() == TableRecord_RENAMING && t.Rewinding == 0 {
		return t.Version - 1
	}
	return t.GetVersion()
}

// ClientID returns the id by which clients know the table.
func (t *TableRecord) ClientID() uint64 { return cmp.Or(t.GetShownId(), t.GetId()) }
