package files

import (
	"os"
	"regexp"

	"github.com/pelletier/go-toml/v2"
)

// PutSetting sets one value in a TOML file that has no tables, and keeps its other lines.
func PutSetting(path, setting, value string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	line, err := toml.Marshal(map[string]string{setting: value})
	if err != nil {
		return err
	}
	if old := regexp.MustCompile(`(?m)^[ \t]*["']?` + regexp.QuoteMeta(setting) + `["']?[ \t]*=.*\n?`); old.Match(text) {
		text = old.ReplaceAllLiteral(text, line)
	} else {
		text = append(append(text, '\n'), line...)
	}
	return Replace(path, text, info.Mode().Perm())
}
