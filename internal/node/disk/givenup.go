package disk

// SetAsideGivenUp takes the store out of use, since it may hold writes that a recovery gave up. Nothing deletes it.
func (d Config) SetAsideGivenUp() error {
	aside := d.aside("given-up-")
	d.Log.Error(`the data is from before the last recovery, which did not merge it; setting it aside, and catching up from nothing. In docs/runbook.md, see "Too many old disks"`, "folder", aside)
	return d.moveStore(aside)
}
