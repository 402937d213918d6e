package cli

import (
	"strings"
	"testing"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryNumericFlagIsDecimal(t *testing.T) {
	checkedCount := 0
	checkFlag := func(flag *pflag.Flag) {
		expectedValues := map[string]string{"010": "10", "09": "9", "1_0_0": "100"}
		if kind := flag.Value.Type(); kind == "duration" {
			expectedValues = map[string]string{"7d": "168h0m0s"}
		} else if kind != "amount" && !strings.Contains(kind, "int") {
			return
		}
		for text, expected := range expectedValues {
			require.NoError(t, flag.Value.Set(text), flag.Name)
			require.Equal(t, expected, flag.Value.String(), flag.Name)
		}
		require.Error(t, flag.Value.Set("0x10"), flag.Name)
		checkedCount++
	}
	for queue := []*cobra.Command{newRootCommand(new(console.Application))}; len(queue) > 0; queue = queue[1:] {
		queue[0].Flags().VisitAll(checkFlag)
		queue = append(queue, queue[0].Commands()...)
	}
	require.Greater(t, checkedCount, 40)
}
