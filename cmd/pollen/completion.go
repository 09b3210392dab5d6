package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// completionScripts call "pollen complete" with the words before the cursor, and filter its output.
var completionScripts = map[string]string{
	"bash": `_pollen() {
  local IFS=$'\n'
  COMPREPLY=($(compgen -W "$(pollen complete pollen "${COMP_WORDS[@]:1:COMP_CWORD-1}")" -- "${COMP_WORDS[COMP_CWORD]}"))
}
complete -o default -F _pollen pollen`,
	"zsh": `_pollen() { compadd -- ${(f)"$(pollen complete ${words[1,CURRENT-1]})"} || _files }
compdef _pollen pollen`,
	"fish": `complete -c pollen -a '(pollen complete (commandline -opc))'`,
	"powershell": `Register-ArgumentCompleter -Native -CommandName pollen -ScriptBlock {
  param($word, $ast, $cursor)
  $words = @($ast.CommandElements | Where-Object { $_.Extent.EndOffset -lt $cursor } | ForEach-Object { "$_" })
  pollen complete @words | Where-Object { $_.StartsWith($word) }
}`,
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish,powershell" help:"One of bash, zsh, fish and powershell."`
}

func (c *completionCommand) Run() error {
	_, err := fmt.Println(completionScripts[c.Shell])
	return err
}

// completeCommand prints the words that may follow a command line.
type completeCommand struct {
	Words []string `arg:""`
}

func (c *completeCommand) Run(parser *kong.Kong) error {
	_, err := fmt.Println(strings.Join(listCompletions(parser.Model.Node, c.Words[1:]), "\n"))
	return err
}

func listCompletions(command *kong.Node, words []string) (candidates []string) {
	for _, word := range words {
		if index := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == word }); index >= 0 {
			command = command.Children[index]
		}
	}
	for _, flag := range slices.Concat(command.AllFlags(true)...) {
		if len(words) > 0 && words[len(words)-1] == "--"+flag.Name && !flag.IsBool() {
			return strings.FieldsFunc(flag.Enum, isComma)
		}
		candidates = append(candidates, "--"+flag.Name)
	}
	for _, child := range command.Children {
		if !child.Hidden {
			candidates = append(candidates, child.Name)
		}
	}
	for _, argument := range command.Positional {
		candidates = append(candidates, strings.FieldsFunc(argument.Enum, isComma)...)
	}
	return candidates
}

func isComma(r rune) bool { return r == ',' }
