package scenario

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/record"
)

const (
	// maxNumber keeps every duration, in seconds, within time.Duration.
	maxNumber = 1e9
	// shareTolerance is the rounding error that a sum of shares may have.
	shareTolerance = 0.005
)

// numberLimits holds the ranges that a `limit` tag selects.
var numberLimits = map[string]struct{ low, high float64 }{
	"":           {0, maxNumber},
	"positive":   {1e-6, maxNumber},
	"signed":     {-maxNumber, maxNumber},
	"rate_error": {-500_000, 500_000},
	"share":      {0, 1},
	"percent":    {0, 100},
	"value_size": {0, record.MaxValueSize},
}

// node is one TOML value, with its path and the tag of the field that receives it.
type node struct {
	path  string
	value any
	tag   reflect.StructTag
}

func (n node) makeError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", n.path, fmt.Errorf(format, arguments...))
}

// decode stores n in target. Keys are case-sensitive, and an unknown key is an error.
func (n node) decode(target reflect.Value) (err error) {
	switch pointer := target.Addr().Interface().(type) {
	case *Distribution:
		*pointer, err = n.decodeDistribution()
	case *Weights:
		*pointer, err = n.decodeWeights()
	case *time.Duration:
		*pointer, err = n.decodeDuration()
	case *float64:
		*pointer, err = n.decodeNumber()
	case *int:
		*pointer, err = n.decodeCount()
	case *uint64:
		*pointer, err = n.decodeSeed()
	case *string:
		*pointer, err = n.decodeString()
	case *bool:
		*pointer, err = convertNode[bool](n, "true or false")
	case *Event:
		err = n.decodeEvent(target)
	default:
		err = n.decodeContainer(target)
	}
	return err
}

func (n node) decodeContainer(target reflect.Value) error {
	switch target.Kind() {
	case reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return n.decode(target.Elem())
	case reflect.Slice:
		return n.decodeList(target)
	default:
		return n.decodeTable(target)
	}
}

func convertNode[T any](n node, description string) (T, error) {
	value, isExpectedType := n.value.(T)
	if !isExpectedType {
		return value, n.makeError("value is %#v, expected %s", n.value, description)
	}
	return value, nil
}

// decodeList accepts a single value as a list of one.
func (n node) decodeList(target reflect.Value) error {
	items, isList := n.value.([]any)
	if !isList {
		items = []any{n.value}
	}
	target.Set(reflect.MakeSlice(target.Type(), len(items), len(items)))
	for index, item := range items {
		if err := (node{fmt.Sprintf("%s[%d]", n.path, index), item, n.tag}).decode(target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func (n node) decodeTable(target reflect.Value) error {
	table, err := convertNode[map[string]any](n, "a table")
	if err != nil {
		return err
	}
	fields := map[string]reflect.StructField{}
	for _, field := range reflect.VisibleFields(target.Type()) {
		if key := field.Tag.Get("key"); key != "" {
			fields[key] = field
		}
	}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		field, isKnown := fields[key]
		child := node{strings.TrimPrefix(n.path+"."+key, "."), table[key], field.Tag}
		if !isKnown {
			return child.makeError("unsupported key, expected one of %v", slices.Sorted(maps.Keys(fields)))
		}
		if err := child.decode(target.FieldByIndex(field.Index)); err != nil {
			return err
		}
	}
	return nil
}

// decodeEvent accepts only the keys of the event's own kind.
func (n node) decodeEvent(target reflect.Value) error {
	table, err := convertNode[map[string]any](n, "a table")
	if err != nil {
		return err
	}
	kind, _ := table["kind"].(string)
	schema, isKnown := eventSchemas[kind]
	if !isKnown {
		return n.makeError("unsupported kind %q, expected one of %v", kind, slices.Sorted(maps.Keys(eventSchemas)))
	}
	supported := strings.Fields("kind at_s duration_s " + schema.required + " " + schema.optional)
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if !slices.Contains(supported, key) {
			return n.makeError("unsupported key %q for kind %q, expected one of %v", key, kind, supported)
		}
	}
	for _, key := range strings.Fields("at_s " + schema.required) {
		if table[key] == nil {
			return n.makeError("kind %q requires the key %q", kind, key)
		}
	}
	return n.decodeTable(target)
}

func (n node) decodeNumber() (float64, error) {
	if integer, isInteger := n.value.(int64); isInteger {
		n.value = float64(integer)
	}
	number, err := convertNode[float64](n, "a number")
	if limit := numberLimits[n.tag.Get("limit")]; err == nil && (math.IsNaN(number) || number < limit.low || number > limit.high) {
		return 0, n.makeError("value is %v, expected %v to %v", number, limit.low, limit.high)
	}
	return number, err
}

func (n node) decodeCount() (int, error) {
	number, err := n.decodeNumber()
	if err == nil && number != math.Trunc(number) {
		return 0, n.makeError("value is %v, expected an integer", number)
	}
	return int(number), err
}

func (n node) decodeSeed() (uint64, error) {
	seed, err := convertNode[int64](n, "an integer")
	if seed < 0 {
		return 0, n.makeError("value is %d, minimum is 0", seed)
	}
	return uint64(seed), err
}

func (n node) decodeDuration() (time.Duration, error) {
	unit := time.Second
	if strings.HasSuffix(n.path, "_ms") {
		unit = time.Millisecond
	}
	number, err := n.decodeNumber()
	return time.Duration(number * float64(unit)), err
}

func (n node) decodeString() (string, error) {
	text, err := convertNode[string](n, "a string")
	if values := strings.Fields(n.tag.Get("values")); err == nil && len(values) > 0 && !slices.Contains(values, text) {
		return "", n.makeError("unsupported value %q, expected one of %v", text, values)
	}
	return text, err
}

func (n node) decodeNumberTable(description string) (map[string]float64, error) {
	table, err := convertNode[map[string]any](n, description)
	numbers := map[string]float64{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if numbers[key], err = (node{n.path + "." + key, table[key], n.tag}).decodeNumber(); err != nil {
			break
		}
	}
	return numbers, err
}

// decodeDistribution accepts a number as a constant distribution.
func (n node) decodeDistribution() (Distribution, error) {
	if _, isTable := n.value.(map[string]any); !isTable {
		number, err := n.decodeNumber()
		return NewConstant(number), err
	}
	table, err := n.decodeNumberTable("a table of quantiles")
	if err != nil {
		return nil, err
	}
	distribution, err := buildDistribution(table)
	if err != nil {
		return nil, n.makeError("%w", err)
	}
	return distribution, nil
}

func (n node) decodeWeights() (Weights, error) {
	table, err := n.decodeNumberTable("a table of shares")
	if err != nil {
		return nil, err
	}
	sum := 0.0
	for _, name := range Weights(table).Names() {
		if _, err := (node{n.path, name, n.tag}).decodeString(); err != nil {
			return nil, err
		}
		sum += table[name]
	}
	if math.Abs(sum-1) > shareTolerance {
		return nil, n.makeError("shares sum to %.4g, expected 1", sum)
	}
	return table, nil
}
