# Tabs keep the client within its size limit.
useTabs: true
