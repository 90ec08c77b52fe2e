package pb

import "github.com/longshore-db/longshore/internal/base/keys"

// Span returns the part's cluster keys.
func (p *TablePart) Span() keys.Span { return keys.RangeSpan(p.Table, p.Start, p.End) }
