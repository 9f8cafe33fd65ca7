package session

import (
	"net/http"
	"testing"
)

func TestHowSoonADeviceTurnsToRequests(t *testing.T) {
	for status, want := range map[int]int{http.StatusForbidden: 1, http.StatusSwitchingProtocols: 2, http.StatusServiceUnavailable: 16} {
		f, connections := new(Fallback), 0
		for f.ended(false); !f.isOn(); connections++ { // one that reaches nothing says nothing
			f.noteReached()
			f.noteHandshake(&http.Response{StatusCode: status})
			f.ended(false)
		}
		if f.ended(true); connections != want || !f.isOn() {
			t.Errorf("with status %d it takes %d connections, and afterwards uses requests: %v", status, connections, f.isOn())
		}
		if f.ended(false); f.isOn() {
			t.Error("it stays with requests that fail")
		}
	}
}
