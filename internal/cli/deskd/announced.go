package deskd

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
)

const keptAnnouncements = 16 // since one that ended in doubt may yet commit

// Announcements is a state folder's record of the presences that were announced from it.
// Two places can have one host name and one path, as the same pod has in two clusters.
type Announcements struct{ board string }

// AnnouncementsIn returns a desk's record in a state folder.
func AnnouncementsIn(network *client.Network, desk client.Address, state string) Announcements {
	return Announcements{boardFolder(network, desk, state)}
}

func (a Announcements) file() string { return a.board + ".announced" }

func (a Announcements) read() (times []int64, err error) {
	text, err := os.ReadFile(a.file())
	if err == nil {
		err = json.Unmarshal(text, &times)
	}
	return times, err
}

// Has reports whether a presence was announced from this folder. One in which an earlier release ran the desk kept no record, and claims any.
func (a Announcements) Has(p client.Presence) bool {
	times, err := a.read()
	if errors.Is(err, os.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(a.board))
		return err == nil
	}
	return slices.Contains(times, p.Since.UnixMicro())
}

// Add records a presence that is about to replace another.
func (a Announcements) Add(next, standing client.Presence) error {
	times, _ := a.read() // a damaged record is begun anew
	if slices.Contains(times, next.Since.UnixMicro()) {
		return nil
	}
	times = append(times[max(0, len(times)-keptAnnouncements):], next.Since.UnixMicro())
	if standing.Host != "" && a.Has(standing) { // the replacement may fail
		times = append(times, standing.Since.UnixMicro())
	}
	text, err := json.Marshal(times)
	if err := errors.Join(err, files.MakeFolder(filepath.Dir(a.board))); err != nil {
		return err
	}
	return files.Replace(a.file(), text, 0o644)
}
