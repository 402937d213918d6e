package tomlfile

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
)

// table is one table of a file, with the Go type that receives it.
type table struct {
	// goType is nil below an unknown key, which the decoder reports.
	goType reflect.Type
	// path is empty for the root, and otherwise ends with a period.
	path    string
	entries map[string]*entry
}

// entry is a key that a table has set.
type entry struct {
	spelling string
	path     string
	goType   reflect.Type
	// table is the entry's table or, in an array of tables, the latest of tableCount.
	table      *table
	tableCount int
}

// resolveKey refuses a second spelling of a key: the decoder ignores letter case, so the later value
// would silently replace the earlier one.
func (t *table) resolveKey(spelling string) (*entry, error) {
	name, goType := t.findField(spelling)
	existing := t.entries[name]
	if existing == nil {
		t.entries[name] = &entry{spelling: spelling, path: t.path + name, goType: goType}
		return t.entries[name], nil
	}
	if existing.spelling != spelling {
		return nil, fmt.Errorf("key %q is written both as %q and as %q; keep one", existing.path, existing.spelling, spelling)
	}
	return existing, nil
}

func (t *table) findField(spelling string) (name string, goType reflect.Type) {
	if t.goType != nil && t.goType.Kind() == reflect.Map {
		return spelling, dereference(t.goType.Elem())
	}
	for _, field := range t.listFields() {
		if name := getKeyName(field); strings.EqualFold(name, spelling) {
			return name, dereference(field.Type)
		}
	}
	return spelling, nil
}

func (t *table) listFields() []reflect.StructField {
	if t.goType == nil || t.goType.Kind() != reflect.Struct {
		return nil
	}
	return reflect.VisibleFields(t.goType)
}

func (t *table) checkRequiredKeys() error {
	for _, field := range t.listFields() {
		if name := getKeyName(field); field.Tag.Get("required") == "true" && t.entries[name] == nil {
			return fmt.Errorf("key %q is missing, and has no default", t.path+name)
		}
	}
	return nil
}

func getKeyName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return cmp.Or(name, field.Name)
}

func dereference(goType reflect.Type) reflect.Type {
	if goType.Kind() == reflect.Pointer {
		return goType.Elem()
	}
	return goType
}

// getElementType returns nil unless goType receives an array.
func getElementType(goType reflect.Type) reflect.Type {
	if goType == nil || (goType.Kind() != reflect.Slice && goType.Kind() != reflect.Array) {
		return nil
	}
	return dereference(goType.Elem())
}
