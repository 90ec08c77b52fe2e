package pb

// Add adds o, which may be nil, to t. Checksums wrap.
func (t *Totals) Add(o *Totals) {
	t.Keys += o.GetKeys()
	t.Bytes += o.GetBytes()
	t.Checksum += o.GetChecksum()
}

// Equal reports whether t and o describe the same pairs. Nil describes none.
func (t *Totals) Equal(o *Totals) bool {
	return t.GetKeys() == o.GetKeys() && t.GetBytes() == o.GetBytes() && t.GetChecksum() == o.GetChecksum()
}

// Totals returns the table's totals as of its backup.
func (t *TableRecord) Totals() *Totals {
	return &Totals{Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum}
}
