package scenario

import (
	"fmt"
	"strings"
	"testing"
)

const dir = "../../scenarios/"

func TestScenariosHaveTheirSizes(t *testing.T) {
	for name, want := range map[string]string{
		"steady":        "180000 devices, 0 return with 0 edits, 40000 live, 2m0s",
		"storm":         "180000 devices, 60000 return with 57000000 edits, 40000 live, 2m0s",
		"storm-doubled": "180000 devices, 120000 return with 114000000 edits, 80000 live, 2m0s",
		"long-offline":  "180000 devices, 45000 return with 90000000 edits, 40000 live, 30s",
		"rollback":      "180000 devices, 19000 return with 14600000 edits, 40000 live, 2m0s",
		"national":      "600000 devices, 200000 return with 180000000 edits, 130000 live, 2m0s",
		"backlog":       "1000 devices, 1000 return with 500000 edits, 0 live, 0s",
		"hot-crew":      "150 devices, 150 return with 225000 edits, 0 live, 1s",
	} {
		s, err := Load(dir+name+".yaml", 1)
		if err != nil {
			t.Fatal(err)
		}
		edits := 0
		for _, w := range s.Waves {
			edits += w.Devices * w.Edits
		}
		got := fmt.Sprintf("%d devices, %d return with %d edits, %g live, %v",
			s.Fleet.Devices, s.Returning(), edits, s.Live.Rate, s.Duration)
		if got != want {
			t.Errorf("%s: %s, want %s", name, got, want)
		}
	}
}

func TestSettingsComeBeforeScale(t *testing.T) {
	s, err := Load(dir+"storm.yaml", 0.01, "live.rate=1000", "waves.1.edits=7", "fleet.versions=[5]")
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(s.Nodes, s.Fleet.Devices, s.Fleet.Depots, s.Live.Rate,
		s.Waves[1].Devices, s.Waves[1].Edits, s.Fleet.Versions)
	if got != "3 1800 6 10 450 7 map[5:1]" {
		t.Error(got)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for setting, want := range map[string]string{
		"live.speed=1":      "field speed not found",
		"events.0.at=1s":    "there are 0 events",
		"waves.2.edits=1":   "there are 2 waves",
		"fleet.devices=600": "more devices than the fleet",
		"targets=[{name: t, p99: 1s, links: [good]}]":                         `names the link "good"`,
		"fleet.large_crews=[{name: hot, crews: 1, devices: 301, records: 1}]": "too few devices",
		"edits.create=2":    "a share",
		"events=[{at: 1s}]": "must do one thing",
	} {
		if _, err := Load(dir+"storm.yaml", 1, setting); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", setting, err, want)
		}
	}
}
