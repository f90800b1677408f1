package config

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

// DecodeFile decodes a versioned YAML file strictly, and returns its content. No part of
// the file is ignored, and a field gets the value that its text spells, or an error.
func DecodeFile[T any](path string, destination *T) ([]byte, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return nil, fmt.Errorf("%s: the file is empty", path)
	}
	// The version is checked first, because a newer format may have unknown fields.
	var header struct {
		Version int `json:"version"`
	}
	if yaml.Unmarshal(content, &header) == nil && header.Version > Version {
		return nil, fmt.Errorf("%s: configuration format version %d is newer than the supported version %d", path, header.Version, Version)
	}
	if err := decodeDocument(content, destination); err != nil {
		message := formatDecodeError(path, content, err)
		if before, _, isFound := bytes.Cut(content, []byte("\u00a0")); isFound {
			message += fmt.Sprintf("; line %d has a no-break space (U+00A0)", bytes.Count(before, []byte("\n"))+1)
		}
		return nil, errors.New(message)
	}
	return content, nil
}

// DecodeNode decodes a node's file as DecodeFile does. With an error, it returns the zero value.
func DecodeNode(content []byte) (node Node, _ error) {
	if err := decodeDocument(content, &node); err != nil {
		return Node{}, err
	}
	return node, nil
}

func decodeDocument[T any](content []byte, destination *T) error {
	tokens, err := extractDocument(lexer.Tokenize(string(content)))
	if err != nil || len(tokens) == 0 {
		return err
	}
	if err := preserveScalars(tokens); err != nil {
		return err
	}
	file, err := parser.Parse(tokens, 0)
	if err != nil {
		return err
	}
	return yaml.NodeToValue(file.Docs[0].Body, destination, yaml.Strict(), yaml.CustomUnmarshaler(decodeTime), yaml.CustomUnmarshaler(decodePrefix),
		newScalarDecoder(tokens, parseInteger), newScalarDecoder(tokens, parseBoolean))
}

// extractDocument returns the content of the only document, without comments. The YAML
// library ignores every document after the first.
func extractDocument(tokens token.Tokens) (document token.Tokens, _ error) {
	hasEnded, directiveLine := false, 0
	for _, current := range tokens {
		switch {
		case current.Type == token.DirectiveType && len(document) == 0:
			directiveLine = current.Position.Line
		case current.Type == token.CommentType, current.Position.Line == directiveLine:
		case current.Type == token.DocumentHeaderType, current.Type == token.DocumentEndType:
			hasEnded = len(document) > 0
		case hasEnded:
			return nil, &yaml.SyntaxError{Message: `a second YAML document begins here, expected only one; remove the "---" or "..." line before it`, Token: current}
		default:
			document = append(document, current)
		}
	}
	return document, nil
}

// preserveScalars makes a string of each scalar but a null value, so that only the type of
// the field determines its meaning. The YAML library would store 010 in a string as "8",
// and skip a whole mapping that has a number as a key.
func preserveScalars(tokens token.Tokens) error {
	for _, current := range tokens {
		switch current.Type {
		case token.TagType:
			if current.Value != string(token.StringTag) {
				return &yaml.SyntaxError{Message: `YAML tags are not supported; put a value that starts with "!" in quotes`, Token: current}
			}
		case token.NullType:
			if current.NextType() == token.MappingValueType || current.PreviousType() == token.TagType {
				current.Type = token.StringType
			}
		case token.BoolType, token.IntegerType, token.BinaryIntegerType, token.OctetIntegerType, token.HexIntegerType, token.FloatType, token.InfinityType, token.NanType:
			current.Type = token.StringType
		default:
		}
	}
	return nil
}

// newScalarDecoder decodes every field of type T with parse.
func newScalarDecoder[T int | bool](tokens token.Tokens, parse func(text string) (value T, isValid bool)) yaml.DecodeOption {
	return yaml.CustomUnmarshaler(func(destination *T, encoded []byte) error {
		var text string
		if scalar := lexer.Tokenize(string(encoded)); len(scalar) > 0 {
			text = scalar[0].Value
		}
		value, isValid := parse(text)
		if *destination = value; isValid {
			return nil
		}
		// The library passes no position, so the error has that of the first equal text.
		index := slices.IndexFunc(tokens, func(candidate *token.Token) bool { return candidate.Value == text })
		return &yaml.TypeError{DstType: reflect.TypeFor[T](), SrcType: reflect.TypeFor[string](), Token: tokens[max(index, 0)]}
	})
}

// parseInteger accepts decimal forms such as 1_000_000 and 1e6. It refuses a fraction, and
// a leading zero, which means octal in YAML 1.1 and decimal in YAML 1.2.
func parseInteger(text string) (value int, isValid bool) {
	text = strings.ReplaceAll(text, "_", "")
	number, err := strconv.ParseFloat(text, 64)
	exact, isNumber := new(big.Rat).SetString(text) // A float64 rounds a small fraction away.
	hasLeadingZero := number != 0 && strings.HasPrefix(strings.TrimLeft(text, "+-"), "0")
	return int(number), err == nil && !hasLeadingZero && isNumber && exact.IsInt() && math.Abs(number) < 1<<53
}

func parseBoolean(text string) (value, isValid bool) {
	value = strings.EqualFold(text, "true")
	return value, value || strings.EqualFold(text, "false")
}

// invalidTime stands for text that is not a time, which the YAML library would
// silently decode as the zero time. Validation reports it with its line.
var invalidTime = time.Time{}.Add(time.Second)

func decodeTime(destination *time.Time, text []byte) error {
	if parsed, err := time.Parse("2006-01-02 15:04:05Z07:00", string(bytes.TrimSpace(text))); err == nil {
		*destination = parsed // The YAML library lacks this form.
	} else if yaml.Unmarshal(text, destination) != nil || destination.IsZero() {
		*destination = invalidTime
	}
	return nil
}

// decodePrefix also accepts a single address. Other text gives an invalid prefix,
// which validation reports with its line.
func decodePrefix(destination *netip.Prefix, encoded []byte) error {
	var text string
	_ = yaml.Unmarshal(encoded, &text)
	*destination, _ = netip.ParsePrefix(text)
	if address, err := netip.ParseAddr(text); err == nil {
		*destination = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
	}
	return nil
}
