package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// readObjects reads JSON objects, and arrays of them, however they are spread over lines.
func readObjects(in io.Reader, encoding jsonl.Encoding, request *Request) error {
	lines := &lineCounter{in: in}
	decoder := jsontext.NewDecoder(lines)
	parser := newObjectParser(request, encoding)
	var marks jsonl.Marks
	var lastLine int64   // of the last record
	var brokenLine int64 // of the last record that was set aside for bad JSON
	var openLine int64   // of the last such record that left a bracket open
	for told := false; ; {
		object, err := nextRecord(decoder)
		if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			if brokenLine > 0 && lines.continuesAt(decoder.InputOffset()) {
				return mayGoOn(brokenLine, lastLine)
			}
			line, cause := lines.lineAfter(decoder.InputOffset()), errors.New("the JSON is cut short")
			if !errors.Is(err, io.ErrUnexpectedEOF) {
				cause = fmt.Errorf("the record has bad JSON, on line %d: %w", lines.peekLine(syntax.ByteOffset), syntax.Err)
			}
			if request.SetAside == nil || decoder.StackDepth() > 0 || line == lastLine || errors.Is(err, io.ErrUnexpectedEOF) {
				return lineError(line, cause)
			}
			switch open, err := lines.setAsideRecord(request.SetAside, cause); {
			case err != nil:
				return err
			case open < 0 && openLine > 0:
				return mayGoOn(openLine, lastLine)
			case open > 0:
				openLine = line
			}
			brokenLine = line
			decoder.Reset(lines)
			continue
		}
		switch {
		case errors.Is(err, io.EOF):
			return marks.CheckWhole()
		case errors.Is(err, errTooLong):
			return lineError(lines.lineAfter(decoder.InputOffset()), errTooLong)
		case err != nil:
			return err
		}
		line := lines.lineAt(decoder.InputOffset() - int64(len(object)))
		lastLine = lines.lineAt(decoder.InputOffset())
		marks.Add(object)
		if err = parser.parse(object); err == nil && !told {
			if err := request.Forms(parser.forms); err != nil {
				return err
			}
			told = true
		}
		if err == nil {
			err = request.Check(parser.key, parser.value)
		}
		switch {
		case err == nil:
			err = request.Each(Pair{Line: line, Key: parser.key, Value: parser.value})
		case object.Kind() == '[':
			err = request.SetAside.TryJSON(line, object, err)
		default:
			err = request.SetAside.Try(line, object, err)
		}
		if err != nil {
			return err
		}
	}
}

// mayGoOn refuses a broken record, of which the records that were read after it may be parts.
func mayGoOn(line, lastLine int64) error {
	return lineError(line, fmt.Errorf("the record has bad JSON and may go on past line %d, so it is not set aside", max(line, lastLine)))
}

// nextRecord returns the next value, passing over the brackets of outermost arrays.
func nextRecord(decoder *jsontext.Decoder) (jsontext.Value, error) {
	for {
		if kind := decoder.PeekKind(); kind != ']' && (kind != '[' || decoder.StackDepth() > 0) {
			return decoder.ReadValue()
		}
		if _, err := decoder.ReadToken(); err != nil {
			return nil, err
		}
	}
}

// A lineCounter passes text on, and turns offsets in it into line numbers. It keeps the text
// from the last offset asked for, and fails once that is longer than any record.
type lineCounter struct {
	in            io.Reader
	pending       bytes.Buffer
	offset, lines int64 // bytes and line ends before pending
	unread        int   // bytes at the end of pending that are to be passed on again
}

func (c *lineCounter) Read(p []byte) (int, error) {
	if c.pending.Len() > jsonl.MaxLine {
		return 0, errTooLong
	}
	if c.unread > 0 {
		n := copy(p, c.pending.Bytes()[c.pending.Len()-c.unread:])
		c.unread -= n
		return n, nil
	}
	n, err := c.in.Read(p[:min(len(p), 1<<20)])
	c.pending.Write(p[:n])
	return n, err
}

// lineAt returns the line of the byte at offset, and forgets the text before it.
func (c *lineCounter) lineAt(offset int64) int64 {
	passed := c.pending.Next(int(max(offset-c.offset, 0)))
	c.offset += int64(len(passed))
	c.lines += int64(bytes.Count(passed, []byte("\n")))
	return c.lines + 1
}

// peekLine is lineAt, but forgets nothing.
func (c *lineCounter) peekLine(offset int64) int64 {
	before := c.pending.Bytes()[:min(max(offset-c.offset, 0), int64(c.pending.Len()))]
	return c.lines + int64(bytes.Count(before, []byte("\n"))) + 1
}

// setAsideRecord sets aside each line of the pending text, up to the next that begins with a brace.
// Reading starts again there, at offset 0. It returns how many more brackets those lines open than close.
func (c *lineCounter) setAsideRecord(setAside jsonl.SetAside, cause error) (open int, _ error) {
	c.unread = 0
	for first := true; ; first = false {
		line, err := c.firstLine()
		switch {
		case err != nil:
			return 0, err
		case len(line) == 0 || !first && line[0] == '{':
			c.offset, c.unread = 0, c.pending.Len()
			return open, nil
		case line[len(line)-1] != '\n': // the file may be cut short
			return 0, lineError(c.lines+1, cause)
		case len(bytes.TrimSpace(line)) > 0:
			if err := setAside.TryJSON(c.lines+1, line, cause); err != nil {
				return 0, err
			}
		}
		for _, b := range line {
			switch b {
			case '{', '[':
				open++
			case '}', ']':
				open--
			}
		}
		c.lineAt(c.offset + int64(len(line)))
	}
}

// firstLine reads until the pending text has a whole line or the input ends, and returns that line.
func (c *lineCounter) firstLine() ([]byte, error) {
	for searched := 0; ; {
		if end := bytes.IndexByte(c.pending.Bytes()[searched:], '\n'); end >= 0 {
			return c.pending.Bytes()[:searched+end+1], nil
		}
		searched = c.pending.Len()
		if n, err := io.CopyN(io.Discard, c, 64<<10); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if n == 0 {
			return c.pending.Bytes(), nil
		}
	}
}

// continuesAt reports whether the text at offset is the rest of an object or array. What came before it was then no record, but a part of one.
func (c *lineCounter) continuesAt(offset int64) bool {
	rest := bytes.TrimLeft(c.pending.Bytes()[max(offset-c.offset, 0):], " \t\r\n")
	return len(rest) > 0 && strings.IndexByte(",]}", rest[0]) >= 0
}

// lineAfter returns the line on which the first record after offset begins, if one does.
func (c *lineCounter) lineAfter(offset int64) int64 {
	line := c.lineAt(offset)
	if rest := bytes.TrimLeft(c.pending.Bytes(), ", \t\r\n"); len(rest) > 0 {
		return c.lineAt(offset + int64(c.pending.Len()-len(rest)))
	}
	return line
}

// An objectParser finds the key and value of objects, reusing its memory from one to the next.
type objectParser struct {
	*Columns
	partitions []field
	encoding   jsonl.Encoding
	object     []byte  // without white space
	fields     []field // of the record, and then of the objects in it that have been searched
	forms      []Form
	text       []byte
	key, value []byte
}

type field struct {
	name  []byte
	value jsontext.Value
}

func newObjectParser(request *Request, encoding jsonl.Encoding) *objectParser {
	p := &objectParser{Columns: &request.Columns, encoding: encoding, forms: make([]Form, len(request.Key))}
	for _, partition := range request.Partitions {
		p.partitions = append(p.partitions, field{[]byte(partition.Name), partition.JSON()})
	}
	return p
}

// parse sets key and value from valid JSON.
func (p *objectParser) parse(object jsontext.Value) (err error) {
	if object.Kind() != '{' {
		return fmt.Errorf("the record is %.40q, not a JSON object", []byte(object))
	}
	if err := p.encoding.Check(object); err != nil {
		return err
	}
	p.object, p.fields = appendCompact(p.object[:0], object), p.fields[:0]
	own := p.split(p.object)
	if isDeletion(own) {
		return jsonl.ErrDeletion
	}
	for _, partition := range p.partitions {
		if valueIn(own, string(partition.name)) == nil {
			p.fields = append(p.fields, partition)
		}
	}
	all := p.fields
	if err := p.parseKey(all); err != nil {
		return err
	}
	if p.Value != "" {
		value := p.find(all, p.Value)
		if value == nil {
			return fmt.Errorf("the record has no field %q", p.Value)
		}
		p.value, err = textOf(p.value, value)
		return err
	}
	p.value = append(p.value[:0], p.object...)
	for i := len(own); i < len(all); i++ {
		if p.value = p.value[:len(p.value)-1]; i > 0 {
			p.value = append(p.value, ',')
		}
		p.value = append(append(append(jsonl.AppendString(p.value, all[i].name), ':'), all[i].value...), '}')
	}
	return nil
}

func (p *objectParser) parseKey(fields []field) (err error) {
	p.key = p.key[:0]
	for i, given := range p.Key {
		value, form, found := FindKey(given, func(name string) (jsontext.Value, bool) {
			value := p.find(fields, name)
			return value, value != nil
		})
		if !found {
			return fmt.Errorf("the record has no field %q", given)
		}
		if value.Kind() != '"' && value.Kind() != '0' {
			return fmt.Errorf("the key, %q, is %.40s, not a string or a number", given, []byte(value))
		}
		if p.text, err = textOf(p.text, value); err != nil {
			return err
		}
		p.forms[i] = cmp.Or(form, Text)
		if p.key, err = p.AppendKey(p.key, i, p.forms[i], p.text); err != nil {
			return err
		}
	}
	return nil
}

// isDeletion reports whether the fields are those of a line that deletes a pair. In any other record, "delete" is data.
func isDeletion(fields []field) bool {
	return string(valueIn(fields, "delete")) == "true" && valueIn(fields, "table") != nil && (valueIn(fields, "key") != nil || valueIn(fields, "key_base64") != nil)
}

// split adds the fields of a compact object to p.fields, and returns them.
func (p *objectParser) split(object []byte) []field {
	start := len(p.fields)
	for rest := object[1:]; len(rest) > 0 && rest[0] == '"'; {
		colon := stringEnd(rest)
		name, value := rest[1:colon-1], rest[colon+1:]
		if bytes.IndexByte(name, '\\') >= 0 {
			name, _ = jsontext.AppendUnquote(nil, rest[:colon]) // cannot fail for a valid string
		}
		end := valueEnd(value)
		p.fields, rest = append(p.fields, field{name, value[:end]}), value[end+1:]
	}
	return p.fields[start:]
}

// find returns the field with a name, or else the one at a path such as "user.id", or nil.
func (p *objectParser) find(fields []field, path string) jsontext.Value {
	if value := valueIn(fields, path); value != nil {
		return value
	}
	for _, f := range fields {
		if rest, inside := strings.CutPrefix(path, string(f.name)+"."); inside && f.value.Kind() == '{' {
			if value := p.find(p.split(f.value), rest); value != nil {
				return value
			}
		}
	}
	return nil
}

func valueIn(fields []field, name string) jsontext.Value {
	if i := slices.IndexFunc(fields, func(f field) bool { return string(f.name) == name }); i >= 0 {
		return fields[i].value
	}
	return nil
}

// textOf returns a string's text, or any other value as it is, in buffer if it fits.
func textOf(buffer []byte, value jsontext.Value) ([]byte, error) {
	if value.Kind() == '"' {
		return jsontext.AppendUnquote(buffer[:0], value)
	}
	return append(buffer[:0], value...), nil
}
