package bench

import "sync"

// A crew runs jobs at once, on goroutines that it keeps. A new goroutine would copy its stack several times as
// that grew, and take one of Go's locks to give it back.
type crew struct {
	jobs sync.WaitGroup

	mu        sync.Mutex
	idle      []chan func() // the last to have worked goes first, since its stack is still in the cache
	dismissed bool
}

// start never waits for another job.
func (c *crew) start(job func()) {
	c.jobs.Add(1)
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.work(job)
		return
	}
	next := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	next <- job
}

func (c *crew) work(job func()) {
	for next := make(chan func(), 1); job != nil; job = <-next {
		job()
		c.rest(next)
		c.jobs.Done()
	}
}

func (c *crew) rest(next chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismissed {
		close(next)
	} else {
		c.idle = append(c.idle, next)
	}
}

// dismiss ends each goroutine once it has no job.
func (c *crew) dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, next := range c.idle {
		close(next)
	}
	c.idle, c.dismissed = nil, true
}

// finish is dismiss that waits for the jobs.
func (c *crew) finish() {
	c.dismiss()
	c.jobs.Wait()
}
