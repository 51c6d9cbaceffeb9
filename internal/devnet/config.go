package devnet

import (
	"maps"
	"reflect"

	"github.com/pelletier/go-toml/v2"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

// saveConfig writes a node's configuration. Nobody reads a disposable network's, so it gets only the
// settings that are in use. Its nodes may then be of an older release, which would refuse a newer setting.
func (n *Net) saveConfig(node Node, config *nodeconf.File) error {
	if !n.Shape.Disposable {
		return config.Save(node.ConfigFile())
	}
	settings, err := settingsOf(config)
	if err != nil {
		return err
	}
	unset, err := settingsOf(&nodeconf.File{})
	if err != nil {
		return err
	}
	maps.DeleteFunc(settings, func(key string, value any) bool { return reflect.DeepEqual(value, unset[key]) })
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return files.Replace(node.ConfigFile(), text, 0o644)
}

func settingsOf(config *nodeconf.File) (map[string]any, error) {
	text, err := toml.Marshal(config)
	if err != nil {
		return nil, err
	}
	settings := map[string]any{}
	return settings, toml.Unmarshal(text, &settings)
}
