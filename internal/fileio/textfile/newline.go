package textfile

import "io"

// NormalizeNewlines returns the text of source with each CRLF and each lone CR replaced by LF.
func NormalizeNewlines(source io.Reader) io.Reader { return &newlineReader{source: source} }

type newlineReader struct {
	source    io.Reader
	followsCR bool
}

func (r *newlineReader) Read(buffer []byte) (length int, err error) {
	readCount, err := r.source.Read(buffer)
	for _, character := range buffer[:readCount] {
		isDuplicate := character == '\n' && r.followsCR
		if r.followsCR = character == '\r'; r.followsCR {
			character = '\n'
		}
		if !isDuplicate {
			buffer[length] = character
			length++
		}
	}
	return length, err
}
