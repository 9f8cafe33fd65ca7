package main

// The crew's space, and its two inspections.
const (
	space       = "north:crew-12"
	inspections = "inspections"
	pump        = "pump-7"
	valve       = "valve-9"
)

type set = map[string]any

// cast is the tablets of the story.
type cast struct{ ana, ben, cleo, office *tablet }

func story(s *stage) {
	var c cast
	c.setOut(s)
	c.workOffline(s)
	c.moveOn(s)
	c.comeBack(s)
	c.rollBack(s)
	c.retire(s)
}

func (c *cast) setOut(s *stage) {
	s.chapter("Three nodes are up, and everyone is on version 1")
	s.publish("migrations/001-initial.yaml")
	c.ana, c.ben, c.office = s.tablet("Ana", 1), s.tablet("Ben", 1), s.tablet("Office", 1)
	c.office.create(pump, set{"title": "Pump 7", "status": "new", "depth_cm": 120})
	c.office.create(valve, set{"title": "Valve 9"})
	s.sync(c.office, c.ana, c.ben)
	s.say("The office files two inspections, %s and %s.", pump, valve)
}

func (c *cast) workOffline(s *stage) {
	s.chapter("Ana and Ben go underground, and keep working")
	c.ana.Disconnect()
	c.ben.Disconnect()
	c.ana.update(pump, set{"address": "4 Mill Lane, York, YO1 7HH", "status": "WIP"})
	c.ana.update(valve, set{"notes": "Seized"})
	c.ana.update(pump, set{"pressure_psi": 60, "inspector": "Ana"})
	c.ben.update(pump, set{"notes": "Seal replaced"})
	s.pending(c.ana, 3)
	s.pending(c.ben, 1)
}

func (c *cast) moveOn(s *stage) {
	s.chapter("Four migrations land, and a node dies")
	s.publish("migrations/002-split-address.yaml")
	s.publish("migrations/003-status-enum.yaml")
	s.kill(0)
	s.publish("migrations/004-photos-collection.yaml")
	s.publish("migrations/005-metric-and-crews.yaml")
	c.cleo = s.tablet("Cleo", 3)
	c.office.install(5)
	c.office.update(pump, set{"priority": 1})
	c.office.delete(valve)
	s.sync(c.office)
	s.say("On version 5, the office gives %s a priority, and deletes %s.", pump, valve)
}

func (c *cast) comeBack(s *stage) {
	s.chapter("Ana comes back, still on version 1, and each edit gets a verdict")
	s.deliver(c.ana, 3)
	s.pause("The office had deleted the valve. Ana's note is kept out of sight, and both are told.")
	s.conflict(c.ana, "delete", valve)
	s.conflict(c.office, "delete", valve)
	s.keepLost(c.ana, valve, "notes", `"Seized"`, c.office)
	s.pause("One record, read by three versions. The priority, which Ana cannot see, is intact.")
	s.sees(c.ana, `address "4 Mill Lane, York, YO1 7HH"`, `status "WIP"`,
		`pressure_psi 60`, `inspector "Ana"`)
	s.sees(c.cleo, `street "4 Mill Lane"`, `city "York"`, `status "in_progress"`,
		`pressure_psi 60`, `inspector "Ana"`, `priority 1`)
	s.sees(c.office, `site.street "4 Mill Lane"`, `site.city "York"`, `status "in_progress"`,
		`pressure_kpa 413.68542`, `inspectors ["Ana"]`, `priority 1`)
	s.restart(0)
}

func (c *cast) rollBack(s *stage) {
	s.chapter("A bad migration ships, and is rolled back")
	s.publish("incident/006-bad.yaml")
	c.office.install(6)
	c.office.update(pump, set{"depth_m": 1.5})
	s.say("Its lens is out by a factor of ten. The office measures a depth of 1.5 m:")
	s.sees(c.office, `depth_m 1.5`)
	s.sees(c.ana, `depth_cm 15`)
	s.rollBack(6, "incident/006-amended.yaml")
	s.say("No edit is rewritten. The same edit is now read through the mended lens:")
	s.sees(c.office, `depth_m 1.5`)
	s.sees(c.ana, `depth_cm 150`)
}

func (c *cast) retire(s *stage) {
	s.chapter("Version 1 is retired, with Ben still underground")
	s.retire(1)
	s.refused(c.ben)
	s.pending(c.ben, 1)
	c.ben.Disconnect()
	c.ben.install(5)
	s.say("Ben installs version 5. Nothing on the tablet is wiped.")
	s.deliver(c.ben, 1)
	s.sees(c.ben, `notes "Seal replaced"`, `site.city "York"`, `depth_cm 150`)
	s.sees(c.cleo, `notes "Seal replaced"`, `city "York"`, `depth_cm 150`)
	s.agrees(0, c.ben)
}
