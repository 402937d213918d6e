package tomlfile

import (
	"fmt"
	"reflect"

	"github.com/pelletier/go-toml/v2/unstable"
)

// outline lists the tables and scalars of a file with their keys and Go types. It supplies what the
// decoder does not: which keys are present, how each is spelled, and which one holds an invalid value.
type outline struct {
	parser  unstable.Parser
	tables  []*table
	scalars []scalar
}

// parseOutline stops without an error at a syntax error, which the decoder describes.
func parseOutline(text []byte, document Document) (_ *outline, err error) {
	o := new(outline)
	o.parser.Reset(text)
	root := o.addTable(dereference(reflect.TypeOf(document)), "")
	current := root
	for err == nil && o.parser.NextExpression() {
		if expression := o.parser.Expression(); expression.Kind == unstable.KeyValue {
			err = o.addKeyValue(current, expression)
		} else {
			current, err = o.addHeader(root, expression)
		}
	}
	return o, err
}

func (o *outline) addTable(goType reflect.Type, path string) *table {
	added := &table{goType: goType, path: path, entries: make(map[string]*entry)}
	o.tables = append(o.tables, added)
	return added
}

func (o *outline) openTable(key *entry) *table {
	if key.table == nil {
		key.table = o.addTable(key.goType, key.path+".")
	}
	return key.table
}

// resolveDottedKey returns the entry of the last part of node's key, and the position of that part.
func (o *outline) resolveDottedKey(
	parent *table, node *unstable.Node,
) (key *entry, position unstable.Range, err error) {
	for parts := node.Key(); parts.Next(); {
		if key != nil {
			parent = o.openTable(key)
		}
		position = parts.Node().Raw
		if key, err = parent.resolveKey(string(parts.Node().Data)); err != nil {
			return nil, position, fmt.Errorf("line %d: %w", o.getLine(position), err)
		}
		if key.goType == nil {
			break // The paths below an unknown key would cost memory quadratic in their depth.
		}
	}
	return key, position, nil
}

func (o *outline) getLine(position unstable.Range) int { return o.parser.Shape(position).Start.Line }

func (o *outline) addHeader(root *table, header *unstable.Node) (*table, error) {
	key, _, err := o.resolveDottedKey(root, header)
	if err != nil {
		return nil, err
	}
	if header.Kind == unstable.ArrayTable {
		key.table = o.addTable(getElementType(key.goType), fmt.Sprintf("%s[%d].", key.path, key.tableCount))
		key.tableCount++
	}
	return o.openTable(key), nil
}

func (o *outline) addKeyValue(parent *table, keyValue *unstable.Node) error {
	key, position, err := o.resolveDottedKey(parent, keyValue)
	if err != nil {
		return err
	}
	return o.addValue(keyValue.Value(), target{path: key.path, goType: key.goType, keyPosition: position})
}

func (o *outline) addValue(value *unstable.Node, destination target) (err error) {
	switch {
	case destination.goType == nil:
	case value.Kind == unstable.InlineTable:
		inline := o.addTable(destination.goType, destination.path+".")
		for children := value.Children(); err == nil && children.Next(); {
			err = o.addKeyValue(inline, children.Node())
		}
	case value.Kind == unstable.Array:
		children := value.Children()
		for index := 0; err == nil && children.Next(); index++ {
			element := destination
			element.path = fmt.Sprintf("%s[%d]", destination.path, index)
			element.goType = getElementType(destination.goType)
			err = o.addValue(children.Node(), element)
		}
	default:
		o.scalars = append(o.scalars, scalar{target: destination, kind: value.Kind, text: string(value.Data), position: value.Raw})
	}
	return err
}

func (o *outline) checkRequiredKeys() error {
	for _, table := range o.tables {
		if err := table.checkRequiredKeys(); err != nil {
			return err
		}
	}
	return nil
}
