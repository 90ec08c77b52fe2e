// Package jsonl reads and writes the JSON Lines form of tables, which import
// takes and export prints.
//
// A pair is {"table": "t", "key": "k", "value": "v"}. Bytes that are not UTF-8
// go in key_base64 or value_base64 instead. {"table": "t"} alone declares a
// table, which may be empty. A list of changes, which diff prints and load takes, may also have
// {"table": "t", "key": "k", "delete": true}. Text is never altered: what cannot be read exactly
// is refused.
package jsonl

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/longshore-db/longshore/backup"
)

var (
	// ErrDeletion refuses a line with "delete": true. Taken as a pair or left out, it would keep a key that should be gone.
	ErrDeletion = errors.New(`the line has "delete": true, so this is a list of changes, and not the contents of tables`)

	errExportFailed = errors.New("export_failed: the export or diff that wrote this did not finish; run it again")
)

// A Record is one line: a pair or, if Key is empty, the declaration of a table.
type Record struct {
	Table      string
	Key, Value []byte
	// Delete makes it the deletion of a key, which has no value. Only [ReadAhead] accepts one.
	Delete bool
}

// A parser decodes lines, reusing its memory from one to the next.
type parser struct {
	line              bytes.Buffer
	decoder           jsontext.Decoder
	table, key, value field
	deletes, deletion bool // whether a line may be a deletion, and whether this one is
	scratch           []byte
	lastTable         string // saves an allocation and a check while the table stays the same
}

// A field is a part of the record being parsed.
type field struct {
	present bool
	data    []byte
}

// parse decodes one line. The record's slices last until the next call.
func (p *parser) parse(line []byte) (Record, error) {
	usual := p.readUsual(line)
	if p.table.present, p.key.present, p.value.present, p.deletion = usual, usual, usual, false; !usual {
		if err := p.readObject(line); err != nil {
			return Record{}, explain(err)
		}
	}
	switch {
	case !p.table.present:
		return Record{}, errors.New(`the record has no "table"`)
	case p.deletion && (!p.key.present || p.value.present):
		return Record{}, errors.New(`a record with "delete": true has a key and no value`)
	case p.deletion:
		p.value.data = p.value.data[:0]
	case p.key.present && !p.value.present:
		return Record{}, errors.New(`the record has a key but no "value"; write "value": "" for an empty one`)
	case p.value.present && !p.key.present:
		return Record{}, errors.New(`the record has a value but no "key"`)
	}
	if p.lastTable == "" || p.lastTable != string(p.table.data) {
		if err := backup.CheckTableName(string(p.table.data)); err != nil {
			return Record{}, err
		}
		p.lastTable = string(p.table.data)
	}
	if !p.key.present {
		return Record{Table: p.lastTable}, nil
	}
	return Record{Table: p.lastTable, Key: p.key.data, Value: p.value.data, Delete: p.deletion}, backup.CheckPair(p.key.data, p.value.data)
}

func (p *parser) readObject(line []byte) error {
	// The decoder reads a bytes.Buffer in place. readField catches repeated names.
	p.line = *bytes.NewBuffer(line)
	p.decoder.Reset(&p.line, jsontext.AllowDuplicateNames(true))
	if token, err := p.decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return errors.New(`the line is not a JSON object; write one {"table": ..., "key": ..., "value": ...} on each line (jq -c '.[]' converts an array)`)
	}
	for p.decoder.PeekKind() != '}' {
		if err := p.readField(); err != nil {
			return err
		}
	}
	if _, err := p.decoder.ReadToken(); err != nil {
		return err
	}
	if rest := bytes.Trim(line[p.decoder.InputOffset():], whitespace); len(rest) > 0 {
		return fmt.Errorf("%.20q follows the record; write one record on each line, and end lines with LF or CRLF", rest)
	}
	return nil
}

func (p *parser) readField() error {
	quoted, err := p.decoder.ReadValue()
	if err != nil {
		return err
	}
	if p.scratch, err = unquote(p.scratch[:0], quoted); err != nil {
		return err
	}
	var (
		f       *field
		name    string
		encoded bool
	)
	switch string(p.scratch) {
	case "table":
		f, name = &p.table, "table"
	case "key":
		f, name = &p.key, "key"
	case "value":
		f, name = &p.value, "value"
	case "key_base64":
		f, name, encoded = &p.key, "key", true
	case "value_base64":
		f, name, encoded = &p.value, "value", true
	case "export_failed":
		return errExportFailed
	case "delete":
		if kind := p.decoder.PeekKind(); kind == 't' && !p.deletes {
			return ErrDeletion
		} else if p.deletes && (kind != 't' || p.deletion) {
			return errors.New(`"delete" may only be true, and given once`)
		} else if p.deletes {
			_, err := p.decoder.ReadValue()
			p.deletion = true
			return err
		}
		fallthrough
	default:
		return fmt.Errorf("unknown field %.40q; the fields are table, key or key_base64, and value or value_base64", p.scratch)
	}
	if f.present {
		return fmt.Errorf("the record gives its %s twice", name)
	}
	f.present = true

	if quoted, err = p.decoder.ReadValue(); err != nil {
		return err
	}
	if quoted.Kind() != '"' {
		return fmt.Errorf("the %s is %.40s, not a string; put it in quotes", name, []byte(quoted))
	}
	if !encoded {
		f.data, err = unquote(f.data[:0], quoted)
		return err
	}
	if p.scratch, err = unquote(p.scratch[:0], quoted); err != nil {
		return err
	}
	if f.data, err = base64.StdEncoding.AppendDecode(f.data[:0], p.scratch); err != nil {
		return fmt.Errorf("%s_base64 is not standard, padded base64: %w", name, err)
	}
	return nil
}

// unquote appends the text of a string that the decoder has validated.
func unquote(dst []byte, quoted jsontext.Value) ([]byte, error) {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return append(dst, quoted[1:len(quoted)-1]...), nil
	}
	return jsontext.AppendUnquote(dst, quoted)
}

// explain words the decoder's errors for the person who has to fix the file.
func explain(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the record is cut short; write each whole record on one line (jq -c does)")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("bad JSON at byte %d: %w; records are UTF-8 JSON, with any other bytes in key_base64 or value_base64", syntax.ByteOffset+1, syntax.Err)
	}
	return err
}
