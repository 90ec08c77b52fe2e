package parquet

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go/format"

	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// A writer appends a value, given as the bytes that a page holds.
type writer func(dst, raw []byte) ([]byte, error)

// A scalar says how the values of a column are written.
type scalar struct {
	text writer       // by itself, as a pair's value
	json writer       // in a row
	form records.Form // in a key; empty if it cannot be one
}

// bare is for values whose text is JSON.
func bare(form records.Form, text writer) scalar { return scalar{text, text, form} }

// quoted is for values whose text needs no escapes in a JSON string.
func quoted(form records.Form, text writer) scalar {
	return scalar{text, func(dst, raw []byte) ([]byte, error) {
		dst, err := text(append(dst, '"'), raw)
		return append(dst, '"'), err
	}, form}
}

var (
	textScalar  = scalar{appendRaw, appendString, records.Text}
	bytesScalar = scalar{appendRaw, quoted("", appendBase64).json, records.Text}
)

// scalarOf returns the way to write a leaf. With julian, its old dates are refused.
func scalarOf(e *format.SchemaElement, julian bool) (scalar, error) {
	physical, width := e.Type.V, widthOf(e)
	integer, fixed := physical == format.Int32 || physical == format.Int64, physical == format.FixedLenByteArray
	var s scalar
	var fits bool
	switch t := logicalType(e).(type) {
	case nil, *format.NullType, *format.BsonType, *format.GeometryType, *format.GeographyType:
		return plainScalar(physical, julian), nil
	case *format.StringType, *format.EnumType:
		s, fits = textScalar, physical == format.ByteArray || fixed
	case *format.JsonType:
		s, fits = scalar{appendRaw, appendJSON, records.Text}, physical == format.ByteArray
	case *format.UUIDType:
		s, fits = quoted(records.Text, appendUUID), width == 16
	case *format.Float16Type:
		s, fits = floatScalar, width == 2
	case interval:
		s, fits = bare("", appendInterval), fixed && width == 12
	case *format.IntType:
		if s, fits = bare(records.Number, appendUnsigned), integer; t.IsSigned {
			s = bare(records.Number, appendSigned)
		}
	case *format.DecimalType:
		const maxScale = 1000
		s = bare(records.Number, decimalWriter(int(t.Scale), integer))
		fits = (integer || fixed || physical == format.ByteArray) && t.Scale >= 0 && t.Scale <= maxScale
	case *format.DateType:
		s, fits = quoted(records.Date, dateWriter(julian)), physical == format.Int32
	case *format.TimeType:
		s, fits = quoted(records.Time, timeWriter(perSecond(t.Unit), t.IsAdjustedToUTC)), integer && t.Unit.Value != nil
	case *format.TimestampType:
		units := perSecond(t.Unit)
		s = timestampScalar(t.IsAdjustedToUTC, julian, func(raw []byte) time.Time { return time.Unix(signed(raw)/units, signed(raw)%units*(1e9/units)) })
		fits = physical == format.Int64 && t.Unit.Value != nil
	}
	if !fits {
		return scalar{}, fmt.Errorf("the type %T on %v is not read; cast it to another when you write the file", logicalType(e), physical)
	}
	return s, nil
}

// plainScalar is for a leaf without an annotation.
func plainScalar(physical format.Type, julian bool) scalar {
	switch physical {
	case format.Boolean:
		return bare(records.Text, func(dst, raw []byte) ([]byte, error) { return strconv.AppendBool(dst, raw[0] != 0), nil })
	case format.Int32, format.Int64:
		return bare(records.Number, appendSigned)
	case format.Float, format.Double:
		return floatScalar
	case format.Int96: // nanoseconds, and then the Julian day
		const epochDay = 2440588
		return timestampScalar(true, julian, func(raw []byte) time.Time { return time.Unix((signed(raw[8:])-epochDay)*day, signed(raw[:8])) })
	default:
		return bytesScalar
	}
}

func appendRaw(dst, raw []byte) ([]byte, error) { return append(dst, raw...), nil }

func appendBase64(dst, raw []byte) ([]byte, error) {
	return base64.StdEncoding.AppendEncode(dst, raw), nil
}

func appendString(dst, raw []byte) ([]byte, error) {
	if !utf8.Valid(raw) {
		return jsonl.AppendString(dst, raw), fmt.Errorf("the text %.40q is not UTF-8", raw)
	}
	return jsonl.AppendString(dst, raw), nil
}

func appendJSON(dst, raw []byte) ([]byte, error) {
	compact, err := jsontext.AppendFormat(dst, raw, jsontext.PreserveRawStrings(true))
	if err != nil {
		return jsonl.AppendString(dst, raw), fmt.Errorf("bad JSON: %w", err)
	}
	return compact, nil
}

func appendUUID(dst, raw []byte) ([]byte, error) {
	return fmt.Appendf(dst, "%x-%x-%x-%x-%x", raw[:4], raw[4:6], raw[6:8], raw[8:10], raw[10:]), nil
}

func appendInterval(dst, raw []byte) ([]byte, error) {
	return fmt.Appendf(dst, `{"months":%d,"days":%d,"milliseconds":%d}`, unsigned(raw[:4]), unsigned(raw[4:8]), unsigned(raw[8:])), nil
}

func unsigned(raw []byte) uint64 {
	if len(raw) == 4 {
		return uint64(binary.LittleEndian.Uint32(raw))
	}
	return binary.LittleEndian.Uint64(raw)
}

func signed(raw []byte) int64 {
	if len(raw) == 4 {
		return int64(int32(unsigned(raw)))
	}
	return int64(unsigned(raw))
}

func appendSigned(dst, raw []byte) ([]byte, error) {
	return strconv.AppendInt(dst, signed(raw), 10), nil
}

func appendUnsigned(dst, raw []byte) ([]byte, error) {
	return strconv.AppendUint(dst, unsigned(raw), 10), nil
}

// decimalWriter writes every digit of the scale. The digits are in an integer, or in big-endian two's complement.
func decimalWriter(scale int, integer bool) writer {
	return func(dst, raw []byte) ([]byte, error) {
		start := len(dst)
		switch {
		case integer:
			dst = strconv.AppendInt(dst, signed(raw), 10)
		case len(raw) == 0:
			return dst, errors.New("the decimal has no bytes")
		default:
			dst = appendBigEndian(dst, raw)
		}
		if scale == 0 {
			return dst, nil
		}
		if dst[start] == '-' {
			start++
		}
		for len(dst)-start <= scale {
			dst = slices.Insert(dst, start, '0')
		}
		return slices.Insert(dst, len(dst)-scale, '.'), nil
	}
}

func appendBigEndian(dst, raw []byte) []byte {
	small := int64(int8(raw[0]))
	for _, b := range raw[1:] {
		if small<<8>>8 != small {
			large := new(big.Int).SetBytes(raw)
			if small < 0 {
				large.Sub(large, new(big.Int).Lsh(big.NewInt(1), uint(8*len(raw))))
			}
			return large.Append(dst, 10)
		}
		small = small<<8 | int64(b)
	}
	return strconv.AppendInt(dst, small, 10)
}

// floatScalar writes the fewest digits that give the value back. JSON has no numbers for NaN and the infinities, so there they are strings.
var floatScalar = scalar{appendFloat, func(dst, raw []byte) ([]byte, error) {
	if number, _ := floatOf(raw); math.IsNaN(number) || math.IsInf(number, 0) {
		return quoted("", appendFloat).json(dst, raw)
	}
	return appendFloat(dst, raw)
}, records.Float}

func floatOf(raw []byte) (number float64, bits int) {
	switch len(raw) {
	case 8:
		return math.Float64frombits(unsigned(raw)), 64
	case 4:
		return float64(math.Float32frombits(uint32(unsigned(raw)))), 32
	}
	half := binary.LittleEndian.Uint16(raw)
	switch exponent, fraction := int(half>>10&31), float64(half&1023); {
	case exponent == 0:
		number = math.Ldexp(fraction, -24)
	case exponent < 31:
		number = math.Ldexp(1024+fraction, exponent-25)
	case fraction == 0:
		number = math.Inf(1)
	default:
		number = math.NaN()
	}
	return math.Copysign(number, float64(int16(half))), 32
}

func appendFloat(dst, raw []byte) ([]byte, error) {
	number, bits := floatOf(raw)
	switch size := math.Abs(number); {
	case math.IsInf(number, 1):
		return append(dst, "Infinity"...), nil
	case math.IsInf(number, -1):
		return append(dst, "-Infinity"...), nil
	case math.IsNaN(number) || size >= 1e21 || size > 0 && size < 1e-6:
		return strconv.AppendFloat(dst, number, 'e', -1, bits), nil
	}
	start := len(dst)
	if dst = strconv.AppendFloat(dst, number, 'f', -1, bits); bytes.IndexByte(dst[start:], '.') < 0 {
		dst = append(dst, ".0"...) // or readers would take it for an integer, and lose the sign of -0
	}
	return dst, nil
}

const day = 24 * 60 * 60

var errJulian = errors.New("Spark wrote this date or time in its legacy calendar, in which it means another day; write the file with the rebase mode CORRECTED") //nolint:staticcheck // a name

// perSecond returns 0 for a unit that is not known.
func perSecond(unit format.TimeUnit) int64 {
	if unit.Value == nil {
		return 0
	}
	return int64(time.Second / unit.Value.Duration())
}

func dateWriter(julian bool) writer {
	return func(dst, raw []byte) ([]byte, error) {
		const firstGregorian = -141427 // 1582-10-15
		if dst = appendDate(dst, time.Unix(signed(raw)*day, 0).UTC()); julian && signed(raw) < firstGregorian {
			return dst, errJulian
		}
		return dst, nil
	}
}

func timeWriter(units int64, utc bool) writer {
	return func(dst, raw []byte) ([]byte, error) {
		count := signed(raw)
		if count < 0 || count > day*units {
			return dst, fmt.Errorf("%d is no time of day", count)
		}
		return appendClock(dst, int(count/units), int(count%units*(1e9/units)), utc), nil
	}
}

func timestampScalar(utc, julian bool, timeOf func(raw []byte) time.Time) scalar {
	form := records.LocalTimestamp
	if utc {
		form = records.Timestamp
	}
	return quoted(form, func(dst, raw []byte) ([]byte, error) {
		t := timeOf(raw).UTC()
		dst = appendClock(append(appendDate(dst, t), 'T'), int((t.Unix()%day+day)%day), t.Nanosecond(), utc)
		if julian && utc && t.Year() < 1900 { // Spark's old time zones differ until then
			return dst, errJulian
		}
		return dst, nil
	})
}

// appendDate follows ISO 8601, in which a year outside 0000 to 9999 has a sign.
func appendDate(dst []byte, t time.Time) []byte {
	year, month, dayOfMonth := t.Date()
	if year < 0 || year > 9999 {
		dst = fmt.Appendf(dst, "%+05d", year)
	} else {
		dst = appendTwoDigits(appendTwoDigits(dst, year/100), year%100)
	}
	return appendTwoDigits(append(appendTwoDigits(append(dst, '-'), int(month)), '-'), dayOfMonth)
}

func appendClock(dst []byte, seconds, nanos int, utc bool) []byte {
	dst = append(appendTwoDigits(dst, seconds/3600), ':')
	dst = appendTwoDigits(append(appendTwoDigits(dst, seconds/60%60), ':'), seconds%60)
	if point := len(dst); nanos > 0 {
		dst = bytes.TrimRight(strconv.AppendInt(dst, int64(1e9+nanos), 10), "0")
		dst[point] = '.'
	}
	if utc {
		dst = append(dst, 'Z')
	}
	return dst
}

func appendTwoDigits(dst []byte, n int) []byte { return append(dst, byte('0'+n/10), byte('0'+n%10)) }
