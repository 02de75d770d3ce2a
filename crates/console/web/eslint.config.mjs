import js from "@eslint/js";
import typescript from "typescript-eslint";

export default [
  js.configs.recommended,
  ...typescript.configs.recommendedTypeChecked.map((config) => ({ ...config, files: ["*.js"] })),
  {
    files: ["*.js"],
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      eqeqeq: "error",
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
          property,
          message: "Text from packets stays text: build elements with el().",
        })),
      ],
    },
  },
  // tsc knows the browser's globals, and finds undefined names.
  { rules: { "no-undef": "off" } },
];
