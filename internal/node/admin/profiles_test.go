package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesStayOnTheirOwnMachine(t *testing.T) {
	for from, want := range map[string]int{"127.0.0.1:5": http.StatusOK, "[::1]:5": http.StatusOK, "192.0.2.1:5": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, ProfilesPath+"heap", nil), httptest.NewRecorder()
		request.RemoteAddr = from
		Profiles().ServeHTTP(response, request)
		if response.Code != want {
			t.Errorf("%s gets %d", from, response.Code)
		}
	}
}
