// Package pemfile reads PEM files that people have edited or pasted. Descriptive text between blocks is ignored.
// Unlike with encoding/pem, anything that resembles a block is read or is an error.
package pemfile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
)

// algorithmOIDPrefix encodes 1.2.840, which is in the DER of every RSA or ECDSA key, and is invalid UTF-8.
const algorithmOIDPrefix = "\x2a\x86\x48"

// ErrNoBlock reports content without anything that resembles a block.
var ErrNoBlock = errors.New(`no PEM block found, expected a line such as "-----BEGIN CERTIFICATE-----"`)

var (
	blockPattern   = regexp.MustCompile(`-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END [A-Z0-9 ]+-----`)
	lineEndPattern = regexp.MustCompile(`\r\n?|\n`)

	// The following patterns apply to one line outside the blocks.
	markerPattern = regexp.MustCompile(`---(?:BEGIN|END)|-----(?:B|BE|BEG|BEGI|E|EN)\s*$`)
	// alteredMarkerPattern matches a BEGIN line whose hyphens, spaces or case an editor has replaced.
	alteredMarkerPattern = regexp.MustCompile(`BEGIN\W+(?:\w+\W+){0,2}(?:CERTIFICATE|KEY|PKCS7)\b|(?i:[-\p{Pd}] ?begin\W+(?:\w+\W+){0,2}(?:certificate|key|pkcs7) ?[-\p{Pd}])`)
	// bodyPattern matches the base64 of a DER sequence that is longer than a SHA-256 hash, and a full line of any base64.
	bodyPattern        = regexp.MustCompile(`(?:^|[^[:alnum:]+/])M[A-I][[:alnum:]+/]{42}|^[^[:alnum:]]*[[:alnum:]+/]{64,76}[^[:alnum:]]*$`)
	hexadecimalPattern = regexp.MustCompile(`[[:xdigit:]]{30}`)
)

// Block is one decoded block.
type Block struct {
	Label string
	DER   []byte
}

// Decode returns the blocks of content, of which there is at least one.
func Decode(content []byte) ([]Block, error) {
	return Parse(content, func(block Block) (Block, error) { return block, nil })
}

// Parse applies parseBlock to each block, of which there is at least one. Its error names the line of each failure.
func Parse[T any](content []byte, parseBlock func(Block) (T, error)) ([]T, error) {
	if before, _, hasDER := bytes.Cut(content, []byte(algorithmOIDPrefix)); hasDER {
		return nil, fmt.Errorf("line %d: binary DER content, expected PEM; convert a certificate with `openssl x509 -inform der`", 1+bytes.Count(before, []byte("\n")))
	}
	errs := []error{checkOtherLines(ListOtherLines(content))}
	var values []T
	text, lineNumber, offset := normalizeText(content), 1, 0
	for _, match := range blockPattern.FindAllSubmatchIndex(text, -1) {
		lineNumber += bytes.Count(text[offset:match[0]], []byte("\n"))
		offset = match[0]
		body := bytes.ToValidUTF8(text[match[4]:match[5]], nil) // A UTF-16 no-break space leaves one invalid byte.
		der, err := base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(body), nil))
		var value T
		if err == nil {
			value, err = parseBlock(Block{Label: string(text[match[2]:match[3]]), DER: der})
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("line %d: %w", lineNumber, err))
		}
		values = append(values, value)
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	if len(values) == 0 {
		return nil, ErrNoBlock
	}
	return values, nil
}

// normalizeText makes LF the line end, and deletes NUL bytes. That decodes ASCII text in UTF-16, also where only a part of the file has that encoding.
func normalizeText(content []byte) []byte {
	return lineEndPattern.ReplaceAll(bytes.ReplaceAll(content, []byte{0}, nil), []byte("\n"))
}

// ListOtherLines returns every line of content, without the text of its complete blocks.
func ListOtherLines(content []byte) [][]byte {
	lineEnd := []byte("\n")
	return bytes.Split(blockPattern.ReplaceAllFunc(normalizeText(content), func(block []byte) []byte {
		return bytes.Repeat(lineEnd, bytes.Count(block, lineEnd))
	}), lineEnd)
}

// checkOtherLines reports the first line that is a remainder of a block. After "#", only an exact marker counts.
func checkOtherLines(lines [][]byte) error {
	for index, line := range lines {
		switch uncommented, _, _ := bytes.Cut(line, []byte("#")); {
		case index+1 < len(lines) && bytes.Contains(lines[index+1], []byte("Proc-Type: 4,ENCRYPTED")):
			return fmt.Errorf("line %d: PEM block is encrypted with a password; decrypt it with `openssl pkey`", index+1)
		case markerPattern.Match(line), alteredMarkerPattern.Match(uncommented):
			return fmt.Errorf(`line %d: PEM block is truncated or damaged; its BEGIN and END lines need upper case and five "-" on each side`, index+1)
		case bodyPattern.Match(uncommented) && !hexadecimalPattern.Match(uncommented):
			return fmt.Errorf(`line %d: base64 text outside a PEM block; add its BEGIN and END lines, or start a comment with "#"`, index+1)
		}
	}
	return nil
}
