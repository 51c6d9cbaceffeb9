// Package folder is what a writer stores in its state folder, and the readers of that.
package folder
