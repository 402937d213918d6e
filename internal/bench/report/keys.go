package report

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

const wildcard = "*"

// CheckKeys returns an error for each key of definition's bounds that names no number in a report.
func CheckKeys(definition *scenario.Scenario) error {
	keySets := map[string][]string{
		"ledger":   {scenario.Ledgers[0].ID, scenario.Ledgers[1].ID},
		"cpu_role": {RoleWallets, RoleGateways, RoleValidators, RoleRelayers, RoleHarness},
		"behavior": slices.Sorted(maps.Keys(definition.Relayers)),
	}
	keySets["customer"] = slices.Sorted(maps.Keys(definition.Customers))
	keySets["misbehavior"] = slices.Concat(keySets["behavior"], keySets["customer"], slices.Sorted(maps.Keys(definition.GatewayBehaviors)))
	keySets["role"] = slices.Concat(keySets["ledger"], keySets["behavior"], []string{string(devnet.RoleGateway)})
	for _, phase := range definition.Load {
		keySets["phase"] = append(keySets["phase"], phase.Name)
	}
	var failures []error
	for _, section := range []struct {
		name   string
		bounds map[string]scenario.Bound
	}{{"require", definition.Require}, {"targets", definition.Targets}} {
		for _, key := range slices.Sorted(maps.Keys(section.bounds)) {
			if err := checkPath(reflect.StructField{Type: reflect.TypeFor[Report]()}, strings.Split(key, "."), keySets); err != nil {
				failures = append(failures, fmt.Errorf("%s has unknown report key %q: %w", section.name, key, err))
			}
		}
	}
	return errors.Join(failures...)
}

// checkPath checks that path leads from a value of field's type to a number, or to a list or a map
// of numbers.
func checkPath(field reflect.StructField, path []string, keySets map[string][]string) error {
	valueType := field.Type
	if valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	switch kind := valueType.Kind(); {
	case len(path) == 0:
		if isNumber(valueType) || kind == reflect.Slice || (kind == reflect.Map && isNumber(valueType.Elem())) {
			return nil
		}
		return errors.New("its value is not a number")
	case kind == reflect.Map:
		if setName := field.Tag.Get("keys"); setName != "" && path[0] != wildcard && !slices.Contains(keySets[setName], path[0]) {
			return fmt.Errorf("%q is not a %s of the scenario", path[0], setName)
		}
		return checkPath(reflect.StructField{Type: valueType.Elem()}, path[1:], keySets)
	case kind == reflect.Struct:
		for _, member := range reflect.VisibleFields(valueType) {
			if name, _, _ := strings.Cut(member.Tag.Get("json"), ","); name != "" && name == path[0] {
				return checkPath(member, path[1:], keySets)
			}
		}
	}
	return fmt.Errorf("there is no element %q", path[0])
}

func isNumber(valueType reflect.Type) bool {
	return slices.Contains([]reflect.Kind{reflect.Int, reflect.Uint64, reflect.Float64}, valueType.Kind())
}

// figure is the value of one report key without wildcards.
type figure struct {
	key   string
	value float64
}

// sparseCounters are the maps in which an absent key means a count of 0.
var sparseCounters = []string{"rejections", "rejected_by_reason"}

// findFigures returns the figures at path below node, a decoded JSON value whose own key is prefix.
// A list counts as its length, and an object as the sum of its numbers.
func findFigures(node any, prefix string, path []string) (figures []figure) {
	object, isObject := node.(map[string]any)
	if len(path) == 0 {
		if node == nil {
			return nil
		}
		value, _ := node.(float64)
		if list, ok := node.([]any); ok {
			value = float64(len(list))
		}
		for _, member := range object {
			number, _ := member.(float64)
			value += number
		}
		return []figure{{prefix, value}}
	}
	names := []string{path[0]}
	if path[0] == wildcard {
		names = slices.Sorted(maps.Keys(object))
	}
	for _, name := range names {
		figures = append(figures, findFigures(object[name], strings.TrimPrefix(prefix+"."+name, "."), path[1:])...)
	}
	if len(figures) == 0 && isObject && slices.Contains(sparseCounters, prefix) {
		return []figure{{prefix + "." + path[0], 0}}
	}
	return figures
}
