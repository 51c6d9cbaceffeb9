package node

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestACheckOfAFolderThatHangsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := unlessHung(func() error {
			<-t.Context().Done()
			return errors.New("too late")
		})
		if err != nil {
			t.Errorf("a folder that hangs is a bad setting: %v", err)
		}
	})
}
