// Package systemd_test checks the systemd units against the manual's commands, without a running systemd.
package systemd_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func readProjectFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("..", "..", path))
	require.NoError(t, err)
	return string(content)
}

// A dynamic user cannot own a key file, and its StateDirectory is a symbolic link, which a backup does not follow.
func TestGatewayUnitHasAStaticUserThatOwnsItsKey(t *testing.T) {
	unit := readProjectFile(t, "deploy/systemd/proofrelay-gateway.service")
	require.NotRegexp(t, `(?m)^DynamicUser=`, unit)
	match := regexp.MustCompile(`\nUser=(.+)\n`).FindStringSubmatch(unit)
	require.NotNil(t, match)
	userLine, userName := match[0], match[1]
	require.NotContains(t, readProjectFile(t, "deploy/systemd/proofrelay-validator@.service"), userLine,
		"the gateway's user must not own validator keys")
	require.Regexp(t, `(?m)^useradd .* `+userName+`$`, readProjectFile(t, "docs/validator.md"))
	require.Contains(t, readProjectFile(t, "docs/gateway.md"), "chown "+userName+" operator.key")
}
