package payoutfile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// readCells reads a file with one row for each pair of an ID and a memo.
func readCells(t *testing.T, isVerbatim bool, cells ...string) error {
	text := "id,receiver,amount,denom,memo\n"
	for index := 0; index < len(cells); index += 2 {
		text += fmt.Sprintf("\"%s\",%s,5,uusd,\"%s\"\n", cells[index], protocol.FormatAddress("kestrel", protocol.Address{1}), cells[index+1])
	}
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	_, err := ReadWithdrawals(path, &client.Network{Ledgers: []client.LedgerConfig{{ID: "kestrel"}}}, isVerbatim, false)
	return err
}

func TestSpreadsheetDamageIsRefusedUnlessVerbatim(t *testing.T) {
	damagedMemos := []string{
		"1.23457E+18", "1,2E+15", "1e+16", "1234567890123450000", "#NAME?", "#DIV/0!", "#N/A", "#####", "Err:502", `=""007""`, "'007",
		"?? 7", "M\ufffdller", "MÃ¼ller", "å‡ºé‡‘ 7",
	}
	for _, memo := range append(damagedMemos, "4217.0") {
		require.ErrorContains(t, readCells(t, false, "1", memo), "line 2: memo", memo)
		require.NoError(t, readCells(t, true, "1", memo), memo)
	}
	damagedIDs := []string{"1.1", "1,234", "1 234", "7%", "1/2/2030", "31.01.2030", "2-Jan", "Mar-01", "2030-01-31 00:00:00", "M?ller", "7\u200b7"}
	for _, id := range append(damagedIDs, damagedMemos...) {
		require.ErrorContains(t, readCells(t, false, id, ""), "line 2: id", id)
		require.NoError(t, readCells(t, true, id, ""), id)
	}
}

func TestIDWithAnInvisibleEndIsRefusedEvenIfVerbatim(t *testing.T) {
	for _, id := range []string{"17\u202c", "\u206017", "17\x1a", "17\u200b", "17\u3164"} {
		require.ErrorContains(t, readCells(t, true, id, ""), "invisible character", id)
	}
}

func TestOrdinaryTextIsNotTakenForDamage(t *testing.T) {
	for _, text := range []string{"007", "W-1", "2030-01-31", "2030-01-0007", "12e45678", "#42", "1234567890123456789", "出金 7", "São João", "CÂMARA"} {
		require.NoError(t, readCells(t, false, text, text), text)
	}
	for _, memo := range []string{"1/31/2030", "12.50", "why??", "https://shop.example/a?b=1", "«\u00a0payé\u00a0»"} {
		require.NoError(t, readCells(t, false, "7.0", memo), memo)
	}
	require.NoError(t, readCells(t, false, "1234567890123450", "", "1234567890123451", ""))
}

func TestIDNormalizationIsThatOfRelease020(t *testing.T) {
	for id, expected := range map[string]string{"007": "7", "7.00": "7", "000": "0", "70": "70", "7.": "7.", ".0": ".0", "07.10": "07.10", "W-01": "w-01"} {
		require.Equal(t, expected, NormalizeID(id))
	}
}

func TestUnicodeFormsOfAnIDAreEqual(t *testing.T) {
	require.Equal(t, "caf\u00e9-1", NormalizeID("CAFE\u0301-1"))
}

func TestLetterCasesOfAnIDAreEqual(t *testing.T) {
	for lower, upper := range map[string]string{"μισθός-17": "ΜΙΣΘΌΣ-17", "straße": "STRASSE", "maß": "MAẞ", "sıra": "SIRA", "izin": "İZİN"} {
		require.Equal(t, NormalizeID(lower), NormalizeID(upper))
		require.Equal(t, NormalizeID(lower), NormalizeID(NormalizeID(upper)))
	}
	require.NotEqual(t, NormalizeID("jose"), NormalizeID("josé"))
}

func TestUnassignedCodePointInAnIDIsRefused(t *testing.T) {
	require.ErrorContains(t, readCells(t, true, "a\u0378", ""), "has not assigned")
}

// The normalization must not change when these libraries adopt different versions of Unicode.
func TestUnicodeTablesHaveOneVersion(t *testing.T) {
	require.Equal(t, unicode.Version, norm.Version)
	require.Equal(t, unicode.Version, cases.UnicodeVersion)
}
