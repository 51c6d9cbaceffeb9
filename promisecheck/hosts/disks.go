//go:build linux

package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	diskSize   = "8G"       // sparse
	fsShutdown = 0x8004587d // FS_IOC_SHUTDOWN
	noLogFlush = 2          // flush neither data nor the journal
)

// A disk is an ext4 image on a loop device, which the kernel frees when this process and the mount are gone.
type disk struct {
	path   string // where it is mounted
	loop   *os.File
	device uint64
}

func withFile(path string, flags int, use func(*os.File) error) error {
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

func newDisk(path string) (*disk, error) {
	d, image := &disk{path: path}, path+".img"
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if err := command("", "mkfs.ext4", "-q", "-E", "lazy_journal_init", image, diskSize); err != nil {
		return nil, err
	}
	if err := withFile(image, os.O_RDWR, d.attach); err != nil {
		return nil, fmt.Errorf("attach %s: %w", image, err)
	}
	return d, d.mount()
}

func (d *disk) attach(image *os.File) error {
	return withFile("/dev/loop-control", os.O_RDWR, func(control *os.File) error {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return err
		}
		d.loop, err = os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		var stat unix.Stat_t
		if err := unix.Fstat(int(d.loop.Fd()), &stat); err != nil {
			return err
		}
		d.device = stat.Rdev
		// This fails if another program took the device meanwhile.
		return unix.IoctlLoopConfigure(int(d.loop.Fd()), &unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
	})
}

func (d *disk) mount() error {
	return os.NewSyscallError("mount "+d.path, unix.Mount(d.loop.Name(), d.path, "ext4", 0, "discard,noinit_itable"))
}

func (d *disk) remount() error {
	if err := unix.Unmount(d.path, 0); err != nil {
		return fmt.Errorf("unmount %s: %w", d.path, err)
	}
	return d.mount()
}

// shutDown stops the file system, and drops what it has not written.
// It checks the very descriptor that it uses, so it cannot hit the file system underneath.
func (d *disk) shutDown() error {
	return withFile(d.path, os.O_RDONLY, func(root *os.File) error {
		var stat unix.Stat_t
		if err := unix.Fstat(int(root.Fd()), &stat); err != nil || stat.Dev != d.device {
			return errors.Join(fmt.Errorf("%s is not a mount of this run's loop device", d.path), err)
		}
		return unix.IoctlSetPointerInt(int(root.Fd()), fsShutdown, noLogFlush)
	})
}

// slow limits the reads, and the writes, that each of the hosts makes in a second. 0 lifts the limit.
func (r *rig) slow(victims []int, perSecond int) step {
	return func() error {
		return each(victims, func(host int) error {
			device := r.disks[host][0].device
			rule := fmt.Appendf(nil, "%d:%d %d", unix.Major(device), unix.Minor(device), perSecond)
			return errors.Join(os.WriteFile(r.cgroup+"/blkio.throttle.read_iops_device", rule, 0),
				os.WriteFile(r.cgroup+"/blkio.throttle.write_iops_device", rule, 0))
		})
	}
}

func (d *disk) probe() string { return d.path + "/probe" }

// writeProbe overwrites the probe file in place.
func (d *disk) writeProbe(text string, flags int) error {
	return withFile(d.probe(), os.O_CREATE|os.O_WRONLY|flags, func(f *os.File) error {
		_, err := f.WriteString(text)
		return err
	})
}

// testPowerCut shows on every host that a cut keeps a synced write, and drops a later one.
func (r *rig) testPowerCut() error {
	const kept, lost = "synced", "not synced"
	disks := slices.Concat(r.disks[:]...)
	err := each(disks, func(d *disk) error { return errors.Join(d.writeProbe(kept, os.O_SYNC), d.writeProbe(lost, 0)) })
	err = errors.Join(err, r.power(everyHost...)())
	if err != nil {
		return err
	}
	for _, d := range disks {
		if text, err := os.ReadFile(d.probe()); err != nil || string(text) != kept {
			return errors.Join(fmt.Errorf("after a power cut %s holds %q, not %q", d.probe(), text, kept), err)
		}
	}
	log.Print("on every host, a power cut kept a synced write and dropped an unsynced one")
	return nil
}

// testThrottle shows that a slow disk delays syncs.
func (r *rig) testThrottle() error {
	const perSecond = 30
	err, begun := r.slow(two, perSecond)(), time.Now()
	for range perSecond {
		err = errors.Join(err, r.disks[0][0].writeProbe("slow", os.O_SYNC))
	}
	took := time.Since(begun)
	log.Printf("at %d writes a second, %[1]d synced writes took %v", perSecond, took.Round(time.Millisecond))
	if took < time.Second/2 {
		err = errors.Join(err, errors.New("the throttle does not slow the disk"))
	}
	return errors.Join(err, r.slow(two, 0)())
}
