package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAMisspeltVariableIsRefused(t *testing.T) {
	for _, c := range []struct{ command, variable, meant string }{
		{"serve", "RETENSION=8760h", "RETENTION"},
		{"serve", "zone=a", "ZONE"},
		{"serve", "DATA_DIR=/data", "DATA"},
		{"serve", "TLS_CERTIFICATE=a.crt", "TLS_CERT"},
		{"serve", "ISSUER=https://id.example.com", "AUTH_ISSUER"},
		{"cluster status", "ULR=https://n1:7400", "URL"},
		{"serve --data d", "DATA_DIR=/data", ""},
		{"serve", "URL=https://n1:7400", ""},
		{"serve", "CA=ca.crt", ""},
		{"serve", "BIN=bin/shapeshift", ""},
		{"serve", "SERVICE_HOST=10.0.0.1", ""},
		{"serve", "PORT=tcp://10.0.0.1:7400", ""},
		{"serve", "FILES_SERVICE_HOST=10.0.0.2", ""},
		{"serve", "FILES_SERVICE_PORT_HTTP=80", ""},
		{"serve", "FILES_PORT=tcp://10.0.0.2:80", ""},
		{"serve", "FILES_PORT_80_TCP_ADDR=10.0.0.2", ""},
		{"export", "URL_STAGING=https://n1:7400", ""},
	} {
		cmd, args, err := newRootCommand(nil).Find(strings.Fields(c.command))
		must.Do(t, err)
		must.Do(t, cmd.ParseFlags(args))
		cmd.SetErr(io.Discard)
		err = checkVariables(cmd, []string{variablePrefix + c.variable})
		if (err == nil) != (c.meant == "") || err != nil && !strings.Contains(err.Error(), fmt.Sprint("rename it SHAPESHIFT_", c.meant, ",")) {
			t.Errorf("%s with %s gave %v, want %q", c.command, c.variable, err, c.meant)
		}
	}
}
