package cli

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestVersionPrintsTheReleasesNumberAndTheBuild(t *testing.T) {
	output := func(args ...string) string {
		var stdout, stderr strings.Builder
		if status := Main(t.Context(), args, &stdout, &stderr); status != 0 {
			t.Fatalf("%q exits with %d: %s", args, status, stderr.String())
		}
		return stdout.String()
	}
	var info versionInfo
	try.OK(t, json.Unmarshal([]byte(output("version", "--json")), &info))
	if !regexp.MustCompile(`^\d+\.\d+\.\d+$`).MatchString(info.Version) || info.Build == "" {
		t.Errorf("the version is %q, and the build %q", info.Version, info.Build)
	}
	if text := output("version"); !strings.HasPrefix(text, "noterelay "+info.Version+" (build "+info.Build+", ") {
		t.Errorf("it prints %q", text)
	}
}
