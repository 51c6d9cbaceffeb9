package mailbox

import "testing"

// thinlyWasted returns many segments, each about an eighth garbage.
func thinlyWasted(t *testing.T) *model {
	m := newModel(t, 1, 1<<20)
	for range 40 {
		for range 40 {
			m.add()
		}
		m.settle()
	}
	for i := len(m.runs) - 1; i >= 0; i -= 8 {
		m.removeAt(i)
	}
	m.settle()
	return m
}

// reclaim keeps the disk low for long enough to clean every segment, and returns the garbage that is left.
func (m *model) reclaim(free func() uint64) (garbage uint64) {
	for range len(m.boxes.segments.all) {
		m.boxes.SetFree(free())
		m.boxes.Reclaim(true)
		m.settle()
	}
	for _, s := range m.boxes.segments.all {
		garbage += s.garbage()
	}
	return garbage
}

// A volume has so much room for segments.
type volume struct {
	m        *model
	size     uint64
	snapshot bool // which keeps the files that are deleted
	files    map[uint64]uint64
}

func (m *model) volumeWith(free uint64) *volume {
	v := &volume{m: m, files: map[uint64]uint64{}}
	v.size = v.used() + free
	return v
}

func (v *volume) used() (bytes uint64) {
	if !v.snapshot {
		clear(v.files)
	}
	for number, s := range v.m.boxes.segments.all {
		v.files[number] = s.written
	}
	for _, length := range v.files {
		bytes += length
	}
	return bytes
}

func (v *volume) free() uint64 { return v.size - min(v.size, v.used()) }

func TestALowDiskGetsBackGarbageThatIsSpreadThin(t *testing.T) {
	m := thinlyWasted(t)
	segment := m.image.Segments().FullAt()
	noRoomToCopy := m.reclaim(m.volumeWith(segment).free)
	if left := m.reclaim(m.volumeWith(8 * segment).free); noRoomToCopy == 0 || left > noRoomToCopy/4 {
		t.Errorf("%d bytes of garbage are left of %d", left, noRoomToCopy)
	}
	m.crash()
	m.compare()
}

func TestCopyingThatFreesNothingStopsUntilItWould(t *testing.T) {
	m := thinlyWasted(t)
	free := m.volumeWith(0).used() / 3
	v := m.volumeWith(free)
	v.snapshot = true
	kept := m.reclaim(v.free)
	if v.free() < free/2 {
		t.Fatalf("%d bytes are free, of %d", v.free(), free)
	}
	v.snapshot = false
	if left := m.reclaim(v.free); left > kept/4 {
		t.Errorf("%d bytes of garbage are left of %d", left, kept)
	}
}

func TestAnotherProgramsFileIsNotBlamedOnTheCopying(t *testing.T) {
	m := thinlyWasted(t)
	before := m.reclaim(m.volumeWith(0).free)
	free := m.volumeWith(0).used()
	v := m.volumeWith(free)
	m.boxes.SetFree(v.free())
	m.boxes.Reclaim(true)
	v.size -= free / 3
	if left := m.reclaim(v.free); left > before/4 {
		t.Errorf("%d bytes of garbage are left of %d", left, before)
	}
}
