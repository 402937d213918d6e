package console

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/proofrelay/proofrelay/internal/decimal"
	"github.com/proofrelay/proofrelay/protocol"
)

// UseDecimalFlags makes every integer and duration flag of command and its subcommands follow package
// decimal. pflag itself reads 010 as octal, and knows no days.
func UseDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(wrapNumericFlag)
	command.PersistentFlags().VisitAll(wrapNumericFlag)
	for _, subcommand := range command.Commands() {
		UseDecimalFlags(subcommand)
	}
}

func wrapNumericFlag(flag *pflag.Flag) {
	elementType, isList := strings.CutSuffix(flag.Value.Type(), "Slice")
	switch strings.TrimRight(elementType, "0123456789") {
	case "int", "uint":
		flag.Value = normalizedValue{flag.Value, decimal.NormalizeInteger, isList}
	case "duration":
		flag.Value = normalizedValue{flag.Value, normalizeDuration, isList}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The form in which the help omits the default of an unknown type.
		}
	}
}

// normalizedValue rewrites each element of a flag's text before pflag parses it.
type normalizedValue struct {
	pflag.Value
	normalize func(text string) (string, error)
	isList    bool
}

func (v normalizedValue) Set(text string) (err error) {
	elements := []string{text}
	if v.isList {
		elements = strings.Split(text, ",")
	}
	for index, element := range elements {
		if elements[index], err = v.normalize(element); err != nil {
			return err
		}
	}
	return v.Value.Set(strings.Join(elements, ","))
}

func normalizeDuration(text string) (string, error) {
	duration, err := decimal.ParseDuration(text)
	return duration.String(), err
}

// ParseAmount parses a number of base units from the command line. field names it in an error.
func ParseAmount(field, text string) (protocol.Amount, error) {
	if digits, err := decimal.NormalizeInteger(text); err == nil {
		text = digits
	}
	return protocol.ParseAmount(field, text)
}

// AmountValue is a flag that holds a number of base units.
type AmountValue protocol.Amount

// String implements pflag.Value.
func (v *AmountValue) String() string { return protocol.Amount(*v).String() }

// Type implements pflag.Value.
func (*AmountValue) Type() string { return "amount" }

// Set implements pflag.Value.
func (v *AmountValue) Set(text string) error {
	amount, err := ParseAmount("amount", text)
	*v = AmountValue(amount)
	return err
}
