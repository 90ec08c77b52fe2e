package records

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// readObjects reads JSON objects, and arrays of them, however they are spread over lines.
func readObjects(in io.Reader, encoding jsonl.Encoding, columns Columns, each func(Pair) error) error {
	lines := &lineCounter{in: in}
	decoder := jsontext.NewDecoder(lines)
	parser := objectParser{columns: columns, encoding: encoding}
	var marks jsonl.Marks
	for {
		object, err := nextRecord(decoder)
		if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			if errors.Is(err, io.ErrUnexpectedEOF) {
				return lineError(lines.lineAfter(decoder.InputOffset()), errors.New("the JSON is cut short"))
			}
			line := lines.lineAfter(decoder.InputOffset())
			return lineError(line, fmt.Errorf("the record has bad JSON, on line %d: %w", lines.lineAt(syntax.ByteOffset), syntax.Err))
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
		lines.lineAt(decoder.InputOffset())
		marks.Add(object)
		if err := parser.parse(object); err != nil {
			return lineError(line, err)
		}
		if err := each(Pair{Line: line, Key: parser.key, Value: parser.value}); err != nil {
			return err
		}
	}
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
}

func (c *lineCounter) Read(p []byte) (int, error) {
	if c.pending.Len() > jsonl.MaxLine {
		return 0, errTooLong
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
	columns          Columns
	encoding         jsonl.Encoding
	object           bytes.Buffer
	decoder          jsontext.Decoder
	name, key, value []byte
}

// parse sets key and value from valid JSON.
func (p *objectParser) parse(object jsontext.Value) error {
	if object.Kind() != '{' {
		return fmt.Errorf("the record is %.40q, not a JSON object", []byte(object))
	}
	if err := p.encoding.Check(object); err != nil {
		return err
	}
	key, err := p.field(object, p.columns.Key)
	if err != nil {
		return err
	}
	if key.Kind() != '"' && key.Kind() != '0' {
		return fmt.Errorf("the key, %q, is %.40s, not a string or a number", p.columns.Key, []byte(key))
	}
	if p.key, err = textOf(p.key, key); err != nil {
		return err
	}
	value := object
	if p.columns.Value != "" {
		if value, err = p.field(object, p.columns.Value); err != nil {
			return err
		}
	}
	p.value, err = textOf(p.value, value)
	return err
}

// field returns the value that object gives to name.
func (p *objectParser) field(object jsontext.Value, name string) (jsontext.Value, error) {
	// The decoder reads a bytes.Buffer in place. Repeated names have been refused already.
	p.object = *bytes.NewBuffer(object)
	p.decoder.Reset(&p.object, jsontext.AllowDuplicateNames(true))
	if _, err := p.decoder.ReadToken(); err != nil {
		return nil, err
	}
	for p.decoder.PeekKind() != '}' {
		quoted, err := p.decoder.ReadValue()
		if err != nil {
			return nil, err
		}
		if p.name, err = textOf(p.name, quoted); err != nil {
			return nil, err
		}
		if value, err := p.decoder.ReadValue(); err != nil || string(p.name) == name {
			return value, err
		}
	}
	return nil, fmt.Errorf("the record has no field %q", name)
}

// textOf returns a string's text, or any other value as written but for white space, in buffer if it fits.
func textOf(buffer []byte, value jsontext.Value) ([]byte, error) {
	if value.Kind() == '"' {
		return jsontext.AppendUnquote(buffer[:0], value)
	}
	return jsontext.AppendFormat(buffer[:0], value, jsontext.PreserveRawStrings(true), jsontext.AllowDuplicateNames(true))
}
