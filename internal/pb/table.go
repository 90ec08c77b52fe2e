package pb

// Shown returns a table's state as clients may know it. One that is ready but unreported is still being restored.
func (t *TableRecord) Shown() TableRecord_State {
	if t.GetUnreported() && t.State == TableRecord_READY {
		return TableRecord_RESTORING
	}
	return t.GetState()
}
