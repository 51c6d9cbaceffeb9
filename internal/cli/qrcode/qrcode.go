// Package qrcode draws a QR code for a screen or a terminal.
package qrcode

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"strings"

	"github.com/boombuler/barcode/qr"
)

const (
	margin = 4 // light modules on each side, which a scanner needs
	scale  = 6 // pixels for each module
)

// A Code is a text, encoded.
type Code struct{ modules image.Image }

// New fails only for a text that is too long.
func New(text string) (Code, error) {
	modules, err := qr.Encode(text, qr.M, qr.Unicode)
	return Code{modules}, err
}

func (c Code) size() int { return c.modules.Bounds().Dx() + 2*margin }

// ink is 1 for a dark module, and else 0.
func (c Code) ink(x, y int) uint8 {
	at := image.Pt(x-margin, y-margin)
	if at.In(c.modules.Bounds()) && color.GrayModel.Convert(c.modules.At(at.X, at.Y)) == (color.Gray{}) {
		return 1
	}
	return 0
}

// PNG returns the code as an image file.
func (c Code) PNG() []byte {
	picture := image.NewPaletted(image.Rect(0, 0, c.size()*scale, c.size()*scale), color.Palette{color.White, color.Black})
	for y := range c.size() {
		var row []byte
		for x := range c.size() {
			row = append(row, bytes.Repeat([]byte{c.ink(x, y)}, scale)...)
		}
		copy(picture.Pix[y*scale*picture.Stride:], bytes.Repeat(row, scale))
	}
	var file bytes.Buffer
	_ = png.Encode(&file, picture) // a buffer takes all
	return file.Bytes()
}

// Terminal returns the code in block characters. It sets their colours, since a dark theme would invert it.
func (c Code) Terminal() string {
	var text strings.Builder
	for y := 0; y < c.size(); y += 2 {
		text.WriteString("\x1b[30;107m")
		for x := range c.size() {
			text.WriteRune([]rune(" ▀▄█")[c.ink(x, y)+2*c.ink(x, y+1)])
		}
		text.WriteString("\x1b[0m\n")
	}
	return text.String()
}
