package holder

import (
	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/session"
)

func writerKnows(s *session.Session, id string) (known bool, err error) {
	err = s.WithRecords(func(records *client.Records) error {
		known, err = records.Knows(id)
		return err
	})
	return known, err
}
