package bounds

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
)

// framing is the most bytes that a field's tag takes, with its length or its number.
const framing = 16

// Request holds the limits of one type of request. It never changes.
type Request struct {
	fields  fields
	lists   int
	largest int64
}

type fields map[protowire.Number]*field

type field struct {
	limit
	name   protoreflect.Name
	list   int    // its position among the request's lists, or -1
	number bool   // it is neither a string nor a message
	inner  fields // of a message
}

// For returns the limits of a type of request, which must not contain itself.
func For(message protoreflect.MessageDescriptor) *Request {
	r := new(Request)
	r.fields, r.largest = r.describe(message)
	return r
}

func (r *Request) describe(message protoreflect.MessageDescriptor) (all fields, largest int64) {
	all = fields{}
	for i := range message.Fields().Len() {
		d := message.Fields().Get(i)
		f := &field{limit: limitOf(d), name: d.Name(), list: -1}
		size := int64(f.length)
		if d.Message() != nil {
			f.inner, size = r.describe(d.Message())
		} else if d.Kind() != protoreflect.StringKind && d.Kind() != protoreflect.BytesKind {
			f.number, size = true, 0
		}
		if size += framing; d.Cardinality() == protoreflect.Repeated {
			f.list, size = r.lists, size*int64(f.count)
			if r.lists++; f.inner == nil {
				size = min(size, int64(f.total+framing*f.count))
			}
		}
		all[d.Number()], largest = f, largest+size
	}
	return all, largest
}

// CheckSize refuses a request by its length alone. It leaves room for fields of a later release, which have a clearer error.
func (r *Request) CheckSize(size int64) error {
	if most := r.largest + int64(ordinary.length); size > most {
		return invalid("the request is too long: it has %d bytes, and may have %d", size, most)
	}
	return nil
}

// Weigh returns the memory that an encoded request takes while it is served, apart from what it reads. It refuses, as
// INVALID, one that is malformed or has a field past its limit.
func (r *Request) Weigh(request []byte) (int64, error) {
	w := weighing{weight: len(request), lists: make([]tally, r.lists)}
	err := w.message(r.fields, request)
	return int64(w.weight), err
}

// A weighing adds up one request. Lists are counted over all of it, since decoding joins those of a message that is given twice.
type weighing struct {
	weight    int
	lists     []tally
	wild      map[string]bool
	wildBytes int
}

type tally struct{ count, bytes int }

func (w *weighing) message(known fields, data []byte) error {
	for len(data) > 0 {
		number, encoding, size := protowire.ConsumeField(data)
		if size < 0 {
			return invalid("the request is malformed: %v", protowire.ParseError(size))
		}
		if f := known[number]; f != nil {
			_, _, tag := protowire.ConsumeTag(data)
			content := data[tag:size]
			if encoding == protowire.BytesType {
				content, _ = protowire.ConsumeBytes(content)
			}
			if err := w.field(f, content); err != nil {
				return err
			}
		}
		data = data[size:]
	}
	return nil
}

func (w *weighing) field(f *field, content []byte) error {
	if f.list >= 0 {
		if err := w.count(f, content); err != nil {
			return err
		}
	}
	switch {
	case f.inner != nil:
		return w.message(f.inner, content)
	case f.number:
	case len(content) > f.length:
		return invalid("the request's `%s` is too long: it has %d bytes, and may have %d", f.name, len(content), f.length)
	case f.list >= 0 && w.lists[f.list].bytes > f.total:
		return invalid("the request's `%s` are too long: they may have %d bytes in all", f.name, f.total)
	case f.globs:
		return w.glob(string(content))
	}
	return nil
}

// count adds an element to its list, or several packed numbers.
func (w *weighing) count(f *field, content []byte) error {
	count, weight := 1, elementWeight
	if f.number {
		count, weight = countNumbers(content), numberWeight
	}
	list := &w.lists[f.list]
	list.count, list.bytes, w.weight = list.count+count, list.bytes+len(content), w.weight+count*weight
	if list.count > f.count {
		return invalid("the request has over %d `%s`", f.count, f.name)
	}
	return nil
}

// countNumbers counts packed varints by their last bytes. Numbers of a fixed size take no more room once they are decoded.
func countNumbers(packed []byte) (count int) {
	for _, b := range packed {
		if b < 0x80 {
			count++
		}
	}
	return count
}

func (w *weighing) glob(pattern string) error {
	part := backup.WildPart(pattern)
	if part == "" || w.wild[part] {
		return nil
	}
	if w.wild == nil {
		w.wild = map[string]bool{}
	}
	w.wild[part], w.wildBytes, w.weight = true, w.wildBytes+len(part), w.weight+len(part)*wildWeight
	if w.wildBytes > maxWildBytes || len(w.wild) > maxWildParts {
		return invalid("the request's patterns are too long: from their first wildcards on they may have %d different ends, with %d bytes in all", maxWildParts, maxWildBytes)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return api.Errorf(api.Reason_REASON_INVALID, format, args...)
}
