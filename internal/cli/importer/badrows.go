package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	// DefaultBadRows and MaxBadRows bound [Options.MaxBadRows], since the rows are kept in memory.
	DefaultBadRows = 100
	MaxBadRows     = 100_000
	// badText is shared by the rows' texts. Each has its place in the input too.
	badText = 64 << 20
)

// badRows gathers the rows that are set aside. A nil *badRows takes none.
type badRows struct {
	limit int
	store objstore.Store
	name  string

	mu   sync.Mutex
	rows []badRow
}

// A badRow is a line of the file of bad rows.
type badRow struct {
	File       string `json:"file"`
	Line       int64  `json:"line,omitzero"`
	Row        int64  `json:"row,omitzero"`
	Error      string `json:"error"`
	Text       string `json:"text,omitzero"`
	TextBase64 []byte `json:"text_base64,omitzero"`
	Shortened  bool   `json:"shortened,omitzero"`
	input      int
}

// openBadRows returns nil if the options set no rows aside. It refuses a file that exists, unless a repeated part may have written it.
func openBadRows(ctx context.Context, o Options, repeated bool) (*badRows, error) {
	if o.BadRows == "" {
		return nil, nil
	}
	folder, name, err := splitURL(o.BadRows)
	if err != nil {
		return nil, fmt.Errorf("--bad-rows: %w", err)
	}
	folder.Path = path.Join("/", path.Dir(name))
	b := &badRows{limit: cmp.Or(o.MaxBadRows, DefaultBadRows), name: path.Base(name)}
	if b.store, err = objstore.Open(ctx, folder.String(), objstore.Options{}); err != nil {
		return nil, err
	}
	if err := objstore.Retrying(b.store).CheckShare(ctx, objstore.InWorkingFolder(o.BadRows)); err != nil {
		b.close()
		return nil, fmt.Errorf("--bad-rows: %w", err)
	}
	if _, err = b.stored(ctx, 1); err == nil && !repeated {
		err = errBadRowsExist
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.close()
		return nil, fmt.Errorf("%s: %w", o.BadRows, err)
	}
	return b, nil
}

var errBadRowsExist = errors.New("the file for bad rows exists, and is never overwritten; move it, or choose another name")

func (b *badRows) close() {
	if b != nil {
		_ = b.store.Close() // it only drops idle connections
	}
}

// setAside returns the function that takes the bad rows of input i, or nil.
func (b *badRows) setAside(inputs []Input, i int) jsonl.SetAside {
	if b == nil {
		return nil
	}
	return func(place int64, text []byte, cause error) error {
		kept := text[:min(len(text), badText/b.limit)]
		row := badRow{File: inputs[i].Name, Line: place, Error: cause.Error(), Shortened: len(kept) < len(text), input: i}
		if inputs[i].hasRows {
			row.Line, row.Row = 0, place
		}
		if utf8.Valid(kept) {
			row.Text = string(kept)
		} else {
			row.TextBase64 = bytes.Clone(kept)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(b.rows) == b.limit {
			return fmt.Errorf("%w; that is more bad rows than the %d that --max-bad-rows allows", cause, b.limit)
		}
		b.rows = append(b.rows, row)
		return nil
	}
}

func (b *badRows) count() int {
	if b == nil {
		return 0
	}
	return len(b.rows)
}

// sorted returns the rows in the order of the input.
func (b *badRows) sorted() []badRow {
	slices.SortStableFunc(b.rows, func(x, y badRow) int { return cmp.Or(x.input-y.input, cmp.Compare(x.Line+x.Row, y.Line+y.Row)) })
	return b.rows
}

// save writes the file, if there are any rows. It is no error if the file holds just these already.
func (b *badRows) save(ctx context.Context) error {
	if b.count() == 0 {
		return nil
	}
	var text bytes.Buffer
	for _, row := range b.sorted() {
		if err := json.MarshalWrite(&text, row, jsontext.AllowInvalidUTF8(true)); err != nil {
			return err
		}
		text.WriteByte('\n')
	}
	err := objstore.Retrying(b.store).PutNew(ctx, b.name, bytes.NewReader(text.Bytes()))
	if errors.Is(err, fs.ErrExist) {
		var stored []byte
		if stored, err = b.stored(ctx, text.Len()+1); err == nil && !bytes.Equal(stored, text.Bytes()) {
			err = errBadRowsExist
		}
	}
	if err != nil {
		return fmt.Errorf("save the bad rows as %s: %w", b.name, err)
	}
	return nil
}

// stored returns the first bytes of the file.
func (b *badRows) stored(ctx context.Context, limit int) ([]byte, error) {
	body, err := objstore.Retrying(b.store).Get(ctx, b.name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, int64(limit)))
}
