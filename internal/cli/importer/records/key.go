package records

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A Form is the way in which a column is written in a key. Within one form, different values have different
// keys, and keys sort as their values do. Stored tables and their clients depend on every byte of these forms.
type Form string

// The forms, by the names that errors give them.
const (
	Text           Form = "text"
	Number         Form = "a number"
	Float          Form = "a floating-point number"
	Date           Form = "a date"
	Time           Form = "a time of day"
	Timestamp      Form = "a timestamp in UTC"
	LocalTimestamp Form = "a timestamp without a zone"
)

// A tab ends each column of a key but the last. So that it sorts before any byte of the column, the bytes up to
// keyEscape are written as keyEscape and a hexadecimal digit.
const (
	keySeparator = '\t'
	keyEscape    = '\n'
)

// FindKey looks up a key column as the user gave it: a name, or else a name and then ":number" or ":text".
// The form is empty if the user chose none.
func FindKey[T any](given string, find func(name string) (T, bool)) (column T, form Form, found bool) {
	if column, found = find(given); found {
		return column, "", true
	}
	name, form := strings.TrimSuffix(given, ":text"), Text
	if name == given {
		name, form = strings.TrimSuffix(given, ":number"), Number
	}
	column, found = find(name)
	return column, form, found
}

// AppendKey appends key column i, given as the text that a value would have.
func (c *Columns) AppendKey(key []byte, i int, form Form, text []byte) (_ []byte, err error) {
	last := i == len(c.Key)-1
	switch {
	case form == Text && last:
		key = append(key, text...)
	case form == Text:
		key = appendEscaped(key, text)
	case form == Number:
		key, err = appendNumber(key, text)
	case form == Float:
		key, err = appendFloat(key, text)
	default:
		key, err = appendTime(key, form, text)
	}
	if err != nil {
		return key, fmt.Errorf("the key, %q, is %.60q: %w", c.Key[i], text, err)
	}
	if !last {
		key = append(key, keySeparator)
	}
	return key, nil
}

// NullKey is the error for a record that has no value in key column i.
func (c *Columns) NullKey(i int) error { return fmt.Errorf("the key, %q, is null", c.Key[i]) }

func appendEscaped(key, text []byte) []byte {
	for _, b := range text {
		if b <= keyEscape {
			key, b = append(key, keyEscape), "0123456789a"[b]
		}
		key = append(key, b)
	}
	return key
}

// appendNumber pads a decimal number's whole part to 20 digits, and drops the zeros that end its fraction.
// A negative number has a minus sign, and then 10^19 plus the number, in 19 digits.
func appendNumber(key, text []byte) ([]byte, error) {
	const zeros = "00000000000000000000"
	digits, negative := bytes.CutPrefix(text, []byte("-"))
	whole, fraction, _ := bytes.Cut(digits, []byte("."))
	if len(whole)+len(fraction) == 0 || !allDigits(whole) || !allDigits(fraction) {
		return key, errors.New("a number has only digits, a point and a minus sign")
	}
	whole, fraction = bytes.TrimLeft(whole, "0"), bytes.TrimRight(fraction, "0")
	width := len(zeros)
	if negative = negative && len(whole)+len(fraction) > 0; negative {
		key, width = append(key, '-'), width-1
	}
	if len(whole) > width {
		return key, errors.New("a number in a key is above -10^19 and below 10^20; write :text after the column's name to keep its digits")
	}
	start := len(key)
	key = append(append(key, zeros[:width-len(whole)]...), whole...)
	if len(fraction) > 0 {
		key = append(append(key, '.'), fraction...)
	}
	if negative {
		subtractFromPowerOfTen(key[start:])
	}
	return key, nil
}

func allDigits(text []byte) bool {
	for _, b := range text {
		if b < '0' || b > '9' {
			return false
		}
	}
	return true
}

// subtractFromPowerOfTen replaces digits, which are not all zeros, with their ten's complement.
func subtractFromPowerOfTen(digits []byte) {
	last := len(bytes.TrimRight(digits, "0")) - 1
	for i, digit := range digits[:last+1] {
		if digit != '.' {
			digits[i] = '9' - digit + '0'
		}
	}
	digits[last]++
}

// appendFloat writes a double's bits in hexadecimal: all inverted if it is negative, and otherwise only its sign.
func appendFloat(key, text []byte) ([]byte, error) {
	const sign, quietNaN = 1 << 63, 0x7ff8 << 48
	number, err := strconv.ParseFloat(string(text), 64)
	bits := math.Float64bits(number)
	switch {
	case math.IsNaN(number):
		bits = quietNaN | sign
	case bits&sign != 0:
		bits = ^bits
	default:
		bits |= sign
	}
	return fmt.Appendf(key, "%016x", bits), err
}

// appendTime gives the seconds of a time nine decimal places.
func appendTime(key []byte, form Form, text []byte) ([]byte, error) {
	if form != Time && !allDigits(text[:1]) {
		return key, errors.New("a year in a key is from 0000 to 9999")
	}
	if form == Date {
		return append(key, text...), nil
	}
	clock := bytes.TrimSuffix(text, []byte("Z"))
	seconds, fraction, _ := bytes.Cut(clock, []byte("."))
	key = append(append(append(key, seconds...), '.'), fraction...)
	return append(append(key, "000000000"[len(fraction):]...), text[len(clock):]...), nil
}
