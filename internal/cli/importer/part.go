package importer

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/cli/importer/parquet"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

// An import in parts follows these rules:
//
//   - A part is an attempt that ends by storing a receipt instead of a root. The receipt lists its files, which no sweep then deletes.
//   - A receipt is never replaced or deleted. So if the one under a part's name is another attempt's, no root can name this attempt's files.
//   - The join stores a root only if it has every part's receipt, they agree on the input and the options, and no two files overlap.

// MaxParts bounds [Part.Of].
const MaxParts = 10_000

// A Part is one of several imports that fill a backup together.
type Part struct {
	Number, Of int // Number counts from 1
	// OwnInput says that the inputs are this part's alone. Otherwise every part is given them all, and takes its share.
	OwnInput bool
}

// shareOf returns the part's run of the inputs. With fewer inputs than parts, several parts share each one.
func (p Part) shareOf(inputs []Input) []Input {
	first := (p.Number - 1) * len(inputs) / p.Of
	if len(inputs) >= p.Of {
		return inputs[first : p.Number*len(inputs)/p.Of]
	}
	partsBefore := func(input int) int { return (input*p.Of + len(inputs) - 1) / len(inputs) }
	in := inputs[first]
	in.share = parquet.Share{Number: p.Number - 1 - partsBefore(first), Of: partsBefore(first+1) - partsBefore(first)}
	return []Input{in}
}

// A receipt is what a part leaves for the join.
type receipt struct {
	Version  int
	Number   int
	Attempt  string
	Settings settings
	Forms    []records.Form // none if the part had no records
	BadRows  int
	Entries  []*entry
}

// receiptVersion also stands for the way in which parts share the input, and write keys and values.
const receiptVersion = 1

// settings are what all parts must have in common.
type settings struct {
	Parts       int
	Input       string // its files' number and digest, or empty if each part has its own
	Table       string
	Columns     records.Columns
	OnDuplicate OnDuplicate
}

// difference names the first way in which two parts' settings differ, or returns "".
func (s settings) difference(other settings) string {
	for _, d := range []struct {
		what string
		same bool
	}{
		{fmt.Sprintf("number of parts (%d and %d)", s.Parts, other.Parts), s.Parts == other.Parts},
		{"--own-input", (s.Input == "") == (other.Input == "")},
		{fmt.Sprintf("input (%s, and %s), which must have the same paths and times of change, unless --own-input is given", s.Input, other.Input), s.Input == other.Input},
		{"--table", s.Table == other.Table},
		{"--key", slices.Equal(s.Columns.Key, other.Columns.Key)},
		{"--value", s.Columns.Value == other.Columns.Value},
		{"--quoting", s.Columns.Quoting == other.Columns.Quoting},
		{"--on-duplicate", s.OnDuplicate == other.OnDuplicate},
	} {
		if !d.same {
			return d.what
		}
	}
	return ""
}

// Stored is what a part has stored.
type Stored struct {
	backup.Summary
	Inputs   int  // that were its share
	BadRows  int  // set aside
	Repeated bool // an earlier run had stored the same pairs, and stands
}

// ImportPart stores one part of a backup, which [Join] makes whole. Its errors are those of [Import].
// A part that has been stored already succeeds again only if it gives the same pairs.
func ImportPart(ctx context.Context, inputs []Input, store Store, part Part, o Options) (Stored, error) {
	mine := &receipt{Version: receiptVersion, Number: part.Number, Settings: settings{Parts: part.Of, Table: o.Table, Columns: o.Columns, OnDuplicate: o.OnDuplicate}}
	if !part.OwnInput {
		if i := slices.IndexFunc(inputs, func(in Input) bool { return in.file == nil }); i >= 0 {
			return Stored{}, fmt.Errorf("%s cannot be divided among parts; if it is this part's alone, pass --own-input", inputs[i].Name)
		}
		mine.Settings.Input = describe(inputs)
		inputs = part.shareOf(inputs)
	}
	if err := checkAbsent(ctx, store); err != nil {
		return Stored{}, err
	}
	onRecord, err := readReceipt(ctx, store, o.Key, part.Number)
	if err == nil {
		err = mine.checkSettings(onRecord)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Stored{}, err
	}
	a := newAttempt(store, o.Key)
	a.toLearn = "run the part again"
	r, entries, err := a.store(ctx, inputs, o, onRecord != nil)
	if err != nil {
		return Stored{}, err
	}
	mine.Attempt, mine.Forms, mine.BadRows, mine.Entries = a.id, r.forms, r.bad.count(), entries
	if onRecord, err = a.sendReceipt(ctx, mine); err != nil {
		return Stored{}, a.fail(ctx, err)
	}
	stored := Stored{Summary: backup.Summarize(tablesOf(entries)), Inputs: len(inputs), BadRows: mine.BadRows, Repeated: onRecord.Attempt != a.id}
	if !stored.Repeated {
		return stored, nil
	}
	if err := a.discard(ctx); err != nil {
		o.warn(err)
	}
	if err := mine.checkSettings(onRecord); err != nil {
		return Stored{}, err
	}
	if !slices.EqualFunc(tablesOf(entries), tablesOf(onRecord.Entries), func(a, b backup.Table) bool { return a.Name == b.Name && a.Totals == b.Totals }) {
		return Stored{}, fmt.Errorf("part %d has been stored already, with other pairs; %s", part.Number, toRedo(part.Number))
	}
	return stored, nil
}

// describe tells lists of inputs apart by their files' places, sizes and versions. It prints partitions with their
// fields' names, which releases that dropped some of those columns did not, so that no join mixes the two.
func describe(inputs []Input) string {
	digest := sha256.New()
	for _, in := range inputs {
		_, _ = fmt.Fprintf(digest, "%q %q %+v %d\n", in.place, in.version, in.partitions, in.size) // hashing cannot fail
	}
	return fmt.Sprintf("%d files with digest %.8x", len(inputs), digest.Sum(nil))
}

func (r *receipt) checkSettings(onRecord *receipt) error {
	if what := onRecord.Settings.difference(r.Settings); what != "" {
		return fmt.Errorf("part %d has been stored already, and that run and this one differ in %s; %s", r.Number, what, toRedo(r.Number))
	}
	return nil
}

func toRedo(number int) string {
	return fmt.Sprintf("use a new URL, or delete %s under this one and run that part again", receiptName(number))
}

const receiptFolder = "parts"

func receiptName(number int) string { return fmt.Sprintf("%s/%d", receiptFolder, number) }

// sendReceipt returns the receipt that stands: r, or that of another attempt.
func (a *attempt) sendReceipt(ctx context.Context, r *receipt) (*receipt, error) {
	packed, err := r.pack()
	if err != nil {
		return nil, fmt.Errorf("part %d has too many files for its receipt; use more parts: %w", r.Number, err)
	}
	if err := a.begin(ctx); err != nil {
		return nil, err
	}
	// This is not repeated with the write. By then a root may be there because the join has used this very receipt.
	if err := backup.CheckAbsent(ctx, a); err != nil {
		return nil, err
	}
	name := receiptName(r.Number)
	err = a.PutNewIf(ctx, name, bytes.NewReader(a.key.Seal(name, packed)), func() error { return nil })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return readReceipt(ctx, a, a.key, r.Number)
}

// A receipt has at most maxReceiptBytes as it is stored, which is room for over two million files. Its text has at most
// receiptRatio times as much and receiptSlack, and leastEntryBytes for each entry.
const maxReceiptBytes, receiptRatio, receiptSlack, leastEntryBytes = 128 << 20, 64, 32 << 20, 64

// pack fails unless a reader would take the result.
func (r *receipt) pack() ([]byte, error) {
	if packed, err := r.packAt(gzip.DefaultCompression); err == nil {
		return packed, nil
	}
	return r.packAt(gzip.HuffmanOnly) // long keys may shrink more than a reader allows
}

func (r *receipt) packAt(level int) ([]byte, error) {
	var packed bytes.Buffer
	zip, err := gzip.NewWriterLevel(&packed, level)
	if err == nil {
		err = errors.Join(json.MarshalWrite(zip, r), zip.Close())
	}
	if err == nil {
		_, err = unpackReceipt(packed.Bytes())
	}
	return packed.Bytes(), err
}

func unpackReceipt(packed []byte) (*receipt, error) {
	zip, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	limit := int64(receiptSlack + receiptRatio*len(packed))
	size, err := io.Copy(io.Discard, io.LimitReader(zip, limit+1))
	if err != nil {
		return nil, err
	} else if size > limit || len(packed) > maxReceiptBytes-1024 { // sealing adds a little
		return nil, errors.New("it is too large")
	}
	text := make([]byte, size)
	if err = zip.Reset(bytes.NewReader(packed)); err == nil {
		_, err = io.ReadFull(zip, text)
	}
	if err != nil {
		return nil, err
	}
	r, room := new(receipt), len(text)
	counted := json.UnmarshalFromFunc(func(*jsontext.Decoder, *entry) error {
		if room -= leastEntryBytes; room < 0 {
			return errors.New("its entries are empty")
		}
		return errors.ErrUnsupported // so it is decoded as usual
	})
	if err := json.Unmarshal(text, r, json.RejectUnknownMembers(true), json.WithUnmarshalers(counted)); err != nil {
		return nil, err
	} else if slices.Contains(r.Entries, nil) {
		return nil, errors.New("an entry is null")
	}
	return r, nil
}

func readReceipt(ctx context.Context, store backup.Source, key *backup.Key, number int) (*receipt, error) {
	name := receiptName(number)
	body, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	sealed, err := io.ReadAll(io.LimitReader(body, maxReceiptBytes))
	if err != nil {
		return nil, err
	}
	packed, err := key.Unseal(name, sealed)
	var r *receipt
	if err == nil {
		r, err = unpackReceipt(packed)
	}
	if err != nil || r.Version != receiptVersion || r.Number != number || r.Settings.Parts < number || r.Settings.Parts > MaxParts {
		return nil, fmt.Errorf("part %d cannot be read: it was stored with another --backup-key or by another release, or is damaged; give every part and the join the same key, or else %s", number, toRedo(number))
	}
	return r, nil
}
