package parquet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

type nodeKind int

const (
	leafNode nodeKind = iota
	structNode
	listNode // its one child is the element
	mapNode  // its children are the key and the value
	partitionNode
)

// maxDepth keeps every level within a byte.
const maxDepth = 100

// Widths of values that are not a number of bytes.
const (
	variableWidth = -1
	bitWidth      = -2
)

// A node is a field of the schema, as users know it: without the groups that only wrap the elements of lists and maps.
type node struct {
	kind       nodeKind
	path       string
	definition byte // the level from which it is not null; for a list or map, one more means that it is not empty
	repetition byte // the level at which a list or map goes on; for a leaf, the highest
	children   []*node
	leaves     []*node // the columns under it, or itself
	unreadable error   // refuses the file only if the node is needed

	names  []string // of a struct's children
	labels [][]byte // `"name":` for each

	column, width int // of a leaf
	physical      format.Type
	scalar        scalar

	partition records.Partition
}

// A schemaParser builds nodes from the footer's elements, which are in depth-first order.
type schemaParser struct {
	rest    []format.SchemaElement
	columns int
	julian  bool
}

// levels counts the optional and repeated fields on a path, and the repeated ones.
type levels struct{ definition, repetition byte }

// parseSchema returns the struct that is a row, with the partitions that it lacks as its last fields, and the number of its own.
func parseSchema(footer *footer, partitions []records.Partition) (root *node, own int) {
	p := &schemaParser{rest: footer.Schema, julian: hasJulianDates(footer)}
	root = p.parseStruct(p.take(), "", levels{})
	own = len(root.names)
	for _, partition := range partitions {
		if !slices.Contains(root.names, partition.Name) {
			root.addField(partition.Name, &node{kind: partitionNode, partition: partition, scalar: textScalar})
		}
	}
	return root, own
}

// hasJulianDates reports whether Spark wrote the file with its old calendar, which other programs do not share.
func hasJulianDates(footer *footer) bool {
	return slices.ContainsFunc(footer.Metadata, func(kv metadataEntry) bool {
		return kv.Key == "org.apache.spark.legacyDateTime" || kv.Key == "org.apache.spark.legacyINT96" ||
			kv.Key == "org.apache.spark.version" && strings.HasPrefix(kv.Value, "2.")
	})
}

// take returns the next element, which is followed by at least as many as it has children.
func (p *schemaParser) take() *format.SchemaElement {
	if len(p.rest) == 0 || int(p.rest[0].NumChildren.V) >= len(p.rest) {
		panic(failure{errors.New("the file is damaged: its schema is cut short")})
	}
	e := &p.rest[0]
	p.rest = p.rest[1:]
	return e
}

// parseField parses the next field of a group.
func (p *schemaParser) parseField(parent string, at levels) (name string, _ *node) {
	e := p.take()
	path := strings.TrimPrefix(parent+"."+e.Name, ".")
	switch e.RepetitionType.V {
	case format.Repeated: // without an annotation, it is a list of itself
		return e.Name, container(listNode, path, at, p.parseType(e, path, at.repeated()))
	case format.Optional:
		at.definition++
	case format.Required:
	default:
		panic(failure{fmt.Errorf("the file is damaged: column %q is neither required, optional nor repeated", path)})
	}
	return e.Name, p.parseType(e, path, at)
}

func (l levels) repeated() levels { return levels{l.definition + 1, l.repetition + 1} }

// parseType parses what an element holds, whatever its repetition.
func (p *schemaParser) parseType(e *format.SchemaElement, path string, at levels) *node {
	if strings.Count(path, ".") > maxDepth || at.definition > 2*maxDepth {
		panic(failure{fmt.Errorf("the columns are nested more than %d deep", maxDepth)})
	}
	if e.Type.Valid && e.NumChildren.V == 0 {
		n := &node{kind: leafNode, path: path, definition: at.definition, repetition: at.repetition, column: p.columns, width: widthOf(e), physical: e.Type.V}
		if n.width == 0 {
			panic(failure{fmt.Errorf("the file is damaged: column %q has no type, or no width", path)})
		}
		n.leaves = []*node{n}
		n.scalar, n.unreadable = scalarOf(e, p.julian)
		p.columns++
		return n
	}
	wraps := e.NumChildren.V == 1 && p.rest[0].RepetitionType.V == format.Repeated
	switch logicalType(e).(type) {
	case *format.ListType:
		if wraps {
			return p.parseList(e, path, at)
		}
	case *format.MapType:
		if wraps && p.rest[0].NumChildren.V == 2 {
			p.take()
			_, key := p.parseField(path, at.repeated())
			_, value := p.parseField(path, at.repeated())
			return container(mapNode, path, at, key, value)
		} else if wraps { // a set
			return p.parseList(e, path, at)
		}
	case *format.VariantType:
		n := p.parseStruct(e, path, at)
		n.names, n.unreadable = nil, errors.New("a VARIANT is not read; cast it to JSON when you write the file")
		return n
	}
	return p.parseStruct(e, path, at)
}

// parseList follows the format's rules for old files, in which the repeated field is itself the element.
func (p *schemaParser) parseList(list *format.SchemaElement, path string, at levels) *node {
	e := p.take()
	if e.NumChildren.V != 1 || p.rest[0].RepetitionType.V == format.Repeated || e.Name == "array" || e.Name == list.Name+"_tuple" {
		return container(listNode, path, at, p.parseType(e, path, at.repeated()))
	}
	_, element := p.parseField(path, at.repeated())
	return container(listNode, path, at, element)
}

func container(kind nodeKind, path string, at levels, children ...*node) *node {
	n := &node{kind: kind, path: path, definition: at.definition, repetition: at.repetition + 1, children: children}
	for _, child := range children {
		n.leaves = append(n.leaves, child.leaves...)
	}
	return n
}

func (p *schemaParser) parseStruct(e *format.SchemaElement, path string, at levels) *node {
	n := &node{kind: structNode, path: path, definition: at.definition}
	for range e.NumChildren.V {
		n.addField(p.parseField(path, at))
	}
	if len(n.leaves) == 0 {
		n.unreadable = errors.New("a struct has no fields")
	}
	if sorted := slices.Sorted(slices.Values(n.names)); len(slices.Compact(sorted)) < len(n.names) {
		panic(failure{fmt.Errorf("two of the columns %.40q have one name; rename one", n.names[:min(len(n.names), 20)])})
	}
	return n
}

func (n *node) addField(name string, child *node) {
	if !utf8.ValidString(name) {
		panic(failure{fmt.Errorf("the column name %.40q is not UTF-8", name)})
	}
	n.names, n.labels = append(n.names, name), append(n.labels, append(jsonl.AppendString(nil, []byte(name)), ':'))
	n.children, n.leaves = append(n.children, child), append(n.leaves, child.leaves...)
}

// find returns a struct's field with a name, or else the one at a path such as "user.id".
func (n *node) find(path string) (*node, bool) {
	if i := records.IndexOf(n.names, path); i >= 0 {
		return n.children[i], true
	}
	for dot := range len(path) {
		if i := records.IndexOf(n.names, path[:dot]); path[dot] == '.' && i >= 0 {
			if found, ok := n.children[i].find(path[dot+1:]); ok {
				return found, true
			}
		}
	}
	return nil, false
}

// check reports why the node's values cannot be written.
func (n *node) check() (err error) {
	if n.unreadable != nil {
		return fmt.Errorf("column %q: %w", n.path, n.unreadable)
	}
	for _, child := range n.children {
		err = cmp.Or(err, child.check())
	}
	return err
}

func widthOf(e *format.SchemaElement) int {
	return map[format.Type]int{
		format.Boolean: bitWidth, format.Int32: 4, format.Int64: 8, format.Int96: 12, format.Float: 4, format.Double: 8,
		format.ByteArray: variableWidth, format.FixedLenByteArray: max(int(e.TypeLength.V), 0),
	}[e.Type.V]
}

// An interval has only an old annotation.
type interval struct{}

// logicalType returns an element's annotation, or the one that its old annotation stands for, or nil.
func logicalType(e *format.SchemaElement) any {
	if e.LogicalType.Value != nil || !e.ConvertedType.Valid {
		return e.LogicalType.Value
	}
	millis, micros := format.TimeUnit{Value: &format.MilliSeconds{}}, format.TimeUnit{Value: &format.MicroSeconds{}}
	unsigned := &format.IntType{}
	return map[deprecated.ConvertedType]any{
		deprecated.UTF8: &format.StringType{}, deprecated.Enum: &format.EnumType{}, deprecated.Json: &format.JsonType{},
		deprecated.Map: &format.MapType{}, deprecated.MapKeyValue: &format.MapType{}, deprecated.List: &format.ListType{},
		deprecated.Decimal: &format.DecimalType{Scale: e.Scale.V}, deprecated.Date: &format.DateType{}, deprecated.Interval: interval{},
		deprecated.TimeMillis:      &format.TimeType{IsAdjustedToUTC: true, Unit: millis},
		deprecated.TimeMicros:      &format.TimeType{IsAdjustedToUTC: true, Unit: micros},
		deprecated.TimestampMillis: &format.TimestampType{IsAdjustedToUTC: true, Unit: millis},
		deprecated.TimestampMicros: &format.TimestampType{IsAdjustedToUTC: true, Unit: micros},
		deprecated.Uint8:           unsigned, deprecated.Uint16: unsigned, deprecated.Uint32: unsigned, deprecated.Uint64: unsigned,
	}[e.ConvertedType.V]
}
