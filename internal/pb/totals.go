package pb

// PlainTotals is assignable to and from backup.Totals, which this package need not import.
type PlainTotals = struct{ Keys, Bytes, Checksum uint64 }

// TotalsOf returns t as a message.
func TotalsOf(t PlainTotals) *Totals {
	return &Totals{Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum}
}

// Plain returns t, which may be nil, as a value.
func (t *Totals) Plain() PlainTotals { return PlainTotals{t.GetKeys(), t.GetBytes(), t.GetChecksum()} }

// Add adds o, which may be nil, to t. Checksums wrap.
func (t *Totals) Add(o *Totals) {
	t.Keys += o.GetKeys()
	t.Bytes += o.GetBytes()
	t.Checksum += o.GetChecksum()
}

// Subtract undoes Add.
func (t *Totals) Subtract(o *Totals) {
	t.Keys -= o.GetKeys()
	t.Bytes -= o.GetBytes()
	t.Checksum -= o.GetChecksum()
}

// Equal reports whether t and o describe the same pairs. Nil describes none.
func (t *Totals) Equal(o *Totals) bool { return t.Plain() == o.Plain() }

// Totals returns the table's totals as of its backup.
func (t *TableRecord) Totals() *Totals {
	return &Totals{Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum}
}
