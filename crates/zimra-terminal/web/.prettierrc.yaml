# These keep the client within its size limit.
useTabs: true
bracketSpacing: false
arrowParens: avoid
