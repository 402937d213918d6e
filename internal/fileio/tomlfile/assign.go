package tomlfile

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/proofrelay/proofrelay/internal/decimal"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
)

// The library's own assignment to a struct cannot report a missing key, lets a second spelling of a key replace the
// first, and refuses a quoted integer. This file assigns the library's generic values instead.

var errUnknownKey = errors.New("unknown key")

// assignValue stores value, the parsed value of the key at path, in target.
func assignValue(target reflect.Value, value any, path string) error {
	if target.Kind() == reflect.Pointer {
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		target = target.Elem()
	}
	_, isText := target.Addr().Interface().(encoding.TextUnmarshaler)
	table, isTable := value.(map[string]any)
	array, isArray := value.([]any)
	switch kind := target.Kind(); {
	case isTable && kind == reflect.Struct && !isText:
		return assignStruct(target, table, path+".")
	case isTable && kind == reflect.Map:
		return assignMap(target, table, path+".")
	case isArray && kind == reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), len(array), len(array)))
		for index, element := range array {
			if err := assignValue(target.Index(index), element, fmt.Sprintf("%s[%d]", path, index)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := assignScalar(target, value); err != nil {
		return fmt.Errorf("key %q: %w", path, err)
	}
	return nil
}

// assignStruct matches keys without regard to letter case. prefix is empty or ends with a period.
func assignStruct(target reflect.Value, table map[string]any, prefix string) error {
	fields := reflect.VisibleFields(target.Type())
	spellings := make([]string, len(fields))
	for _, spelling := range slices.Sorted(maps.Keys(table)) {
		index := slices.IndexFunc(fields, func(field reflect.StructField) bool {
			return field.IsExported() && spelling != "-" && strings.EqualFold(getKeyName(field), spelling)
		})
		if index < 0 {
			return fmt.Errorf("%w %q", errUnknownKey, prefix+spelling)
		}
		if spellings[index] != "" {
			return fmt.Errorf("key %q is written both as %q and as %q; keep one", prefix+getKeyName(fields[index]), spelling, spellings[index])
		}
		spellings[index] = spelling
	}
	for index, field := range fields {
		path := prefix + getKeyName(field)
		if spellings[index] != "" {
			if err := assignValue(target.FieldByIndex(field.Index), table[spellings[index]], path); err != nil {
				return err
			}
		} else if field.Tag.Get("required") == "true" {
			return fmt.Errorf("key %q is missing, and has no default", path)
		}
	}
	return nil
}

func getKeyName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return cmp.Or(name, field.Name)
}

func assignMap(target reflect.Value, table map[string]any, prefix string) error {
	target.Set(reflect.MakeMap(target.Type()))
	for _, key := range slices.Sorted(maps.Keys(table)) {
		element := reflect.New(target.Type().Elem()).Elem()
		if err := assignValue(element, table[key], prefix+key); err != nil {
			return err
		}
		target.SetMapIndex(reflect.ValueOf(key), element)
	}
	return nil
}

func assignScalar(target reflect.Value, value any) error {
	text := fmt.Sprint(value)
	switch value := value.(type) {
	case time.Time:
		text = value.Format(time.RFC3339Nano)
	case toml.LocalDateTime, toml.LocalDate, toml.LocalTime:
		// A local time would give readers in different time zones different instants.
		return fmt.Errorf("%s has no UTC offset, expected a time such as 2030-01-01T00:00:00Z", text)
	case float64:
		// The parser has turned 1.000, which may mean a thousand, into 1.
		return fmt.Errorf("value %s is written as a floating-point number, which no key takes", text)
	}
	digits, integerErr := decimal.NormalizeInteger(text)
	unmarshaler, isText := target.Addr().Interface().(encoding.TextUnmarshaler)
	switch {
	case isText && integerErr == nil && strings.Contains(text, "_"):
		// Without the last condition, a hash that consists of digits would lose its leading zeros.
		return unmarshaler.UnmarshalText([]byte(digits))
	case isText:
		return unmarshaler.UnmarshalText([]byte(text))
	case target.CanInt() || target.CanUint():
		if integerErr != nil {
			return fmt.Errorf("value is %.100q, %w", text, integerErr)
		}
		return assignInteger(target, digits)
	case reflect.TypeOf(value).Kind() == target.Kind():
		target.Set(reflect.ValueOf(value).Convert(target.Type()))
		return nil
	default:
		expected := map[reflect.Kind]string{reflect.String: "a string", reflect.Bool: "true or false", reflect.Slice: "an array"}
		return fmt.Errorf("value is %.100q, expected %s", baseurl.Redact(text), cmp.Or(expected[target.Kind()], "a table"))
	}
}

func assignInteger(target reflect.Value, digits string) error {
	signed, signedErr := strconv.ParseInt(digits, 10, target.Type().Bits())
	unsigned, unsignedErr := strconv.ParseUint(digits, 10, target.Type().Bits())
	switch {
	case target.CanInt() && signedErr == nil:
		target.SetInt(signed)
	case target.CanUint() && unsignedErr == nil:
		target.SetUint(unsigned)
	default:
		return fmt.Errorf("value %.100s is outside the range of %s", digits, target.Kind())
	}
	return nil
}
