package scenario

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/go-viper/mapstructure/v2"
)

// shareTolerance is the rounding error that a sum of shares may have.
const shareTolerance = 0.005

// decodeTable stores a parsed file in s. Keys are case-sensitive, and an unknown key is an error.
func decodeTable(table map[string]any, s *Scenario) error {
	if err := checkTable("", "", table); err != nil {
		return err
	}
	var metadata mapstructure.Metadata
	decoder, err := mapstructure.NewDecoder(&mapstructure.DecoderConfig{
		Result: s, TagName: "key", Squash: true, Metadata: &metadata, DecodeHook: convertValue,
		MatchName: func(key, name string) bool { return key == name },
	})
	if err == nil {
		err = decoder.Decode(table)
	}
	if keyError, hasKey := errors.AsType[*mapstructure.DecodeError](err); hasKey {
		return fmt.Errorf("%s: %w", keyError.Name(), keyError.Unwrap())
	}
	if len(metadata.Unused) > 0 {
		return fmt.Errorf("%s: unsupported key; scenarios/README.md lists the keys", slices.Min(metadata.Unused))
	}
	return err
}

// convertValue converts the TOML values for which the type of target has rules of its own.
func convertValue(source, target reflect.Value) (any, error) {
	value := source.Interface()
	table, isTable := value.(map[string]any)
	number, err := convertNumber(value)
	switch target.Interface().(type) {
	case time.Duration:
		return time.Duration(number * float64(time.Second)), err
	case int, uint64:
		if number != math.Trunc(number) {
			return nil, fmt.Errorf("value is %v, expected an integer", number)
		}
	case []int, []string:
		if _, isList := value.([]any); !isList {
			return []any{value}, nil
		}
	case Weights:
		if isTable {
			return convertWeights(table)
		}
	case Distribution:
		if !isTable {
			return NewConstant(number), err
		}
		quantiles, err := convertNumbers(table)
		if err != nil {
			return nil, err
		}
		return buildDistribution(quantiles)
	}
	return value, nil
}

func convertNumber(value any) (float64, error) {
	switch number := value.(type) {
	case int64:
		return float64(number), nil
	case float64:
		return number, nil
	default:
		return 0, fmt.Errorf("value is %#v, expected a number", value)
	}
}

func convertNumbers(table map[string]any) (numbers map[string]float64, err error) {
	numbers = map[string]float64{}
	for key, value := range table {
		numbers[key], err = convertNumber(value)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	return numbers, nil
}

func convertWeights(table map[string]any) (Weights, error) {
	weights, err := convertNumbers(table)
	sum := 0.0
	for _, share := range weights {
		sum += share
	}
	if err == nil && math.Abs(sum-1) > shareTolerance {
		err = fmt.Errorf("shares sum to %.4g, expected 1", sum)
	}
	return weights, err
}
